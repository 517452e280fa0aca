# A night that a lost UNDO had brought back still counted as loaded

**Found by:** a tester (a model), part "operator".

**Showed:** Its label answered `succeeded` after `accept-loss`, with none of its rows in the table.

**Cause:** Only jobs whose own loads were missing counted as lost. An undo's load holds the rows of earlier jobs.

**Fix:** All of the table's jobs before a lost undo count as lost.

**Cost:** Some of those may be whole.

**Test:** `TestALostUndoTakesTheJobsWhoseRowsItBroughtBack`.
