# A pipeline overwrote a later file that was touched

**Found by** a tester, which was a model, on real processes.

**Showed.** Under `'replace'`, a waiting file overwrote one that had been imported by hand, if that was then sent again, had a WHERE, or its table was rebuilt. In the first case both were `loaded`.

**Cause.** The pipeline asked which later files `skip_loaded` would leave out, and took all others for files that the table has no row of.

**Fix.** It asks which may have given the table rows: those with a known version, or a known name and size. A rebuilt table first takes in its files.

**Cost.** Twice the look-ups in a survey. A changed file with an imported one's name and size, or compressed, counts as imported, and so can fail an earlier file that shares a key.

**Test.** `TestAWaitingFileLeavesALaterOneAloneThatSkipLoadedWouldNotPassOver`.
