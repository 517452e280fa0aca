# UNDO failed its verification after a row was moved and put back

**Found by** a tester (a model), with the script of this name.

**Showed.** A row was given another primary key, and inserted again under its own. UNDO then failed with "verification failed", and changed nothing.

**Cause.** An undo picks the ranges to retire by its import's ticket, which a row keeps under another key. Its tasks go by the keys that the import wrote, so the counts differed.

**Fix.** The screening also reads the rows that have been written since the import. One that has the ticket, under a key that the import did not write, becomes a hole.
The hidden first key was rejected as the sign: a copy that renumbers rows sets it too, and moving a row back clears it.

**Cost.** An undo reads the later rows within its ranges once more, which after a backfill are all of them.

**Test.** `TestAnUndoLeavesARowThatWasMovedAndPutBack`.
