# An undone file was refused after a rebuild

**Found by** a tester, which was a model, on real processes.

**Showed.** A file was undone, and a query then rebuilt its table. The file was refused, and failed a standing `skip_loaded`. 0.8.0 loads it.

**Cause.** The table inherited every file of its source (04933c38), since the query might have come before the undo.

**Fix.** A donor notes the earliest snapshot that a query has read of it. Files that were undone by then are not inherited. A query with AS OF counts as the earliest possible.

**Cost.** One number for each donor.

**Test.** `TestAFileThatWasUndoneBeforeARebuildLoadsAgain`.
