# A copy of an empty table forgot its marked files

**Found by** a tester (a model), by the check of recorded requests.

**Showed** `skip_loaded` loaded into the copy a file that the source skipped.

**Cause.** Our own fix, 3d22a2e2, took every file of an empty source for deleted, even one that `mark_loaded` had recorded.

**Fix.** The source's own marked files are exempt. A copy of that copy, while both are still empty, forgets them as before.

**Test.** `TestACopyOfAnEmptyTableKeepsItsMarkedFiles`.
