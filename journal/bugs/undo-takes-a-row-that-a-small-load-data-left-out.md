# An UNDO took a row that a small LOAD DATA had left out

**Found by** a model, which read the fix of [the same bug in jobs](undo-after-a-retry-loses-the-retried-files-row.md).

**Showed.** A slow LOAD DATA REPLACE ran as a transaction, and left out a row that a later import had brought. An UNDO of that import deleted the row, although the LOAD DATA had succeeded.

**Cause.** Only a job's publication logged the keys that it had left out.

**Fix.** The transaction logs them before its commit. An UNDO waits for its place, so it cannot miss the entry, and it fails at such a row.

**Cost.** One write to the catalog for a LOAD DATA that leaves out a row. Such a load cannot be undone, so the later import's UNDO stays refused, even if the commit has failed. DELETE still works.

**Test.** `TestAnUndoTakesNoRowThatASmallLoadDataHasLeftOut`.
