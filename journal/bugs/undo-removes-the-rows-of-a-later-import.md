# UNDO removed the rows of a later import

**Found by:** a tester (a model), part "backup".

**Showed:** Rows that a later job had stored with the same values were deleted.

**Cause:** UNDO compared only values.

**Fix:** It reads each row's later versions, and fails at one of a load that has not been undone.

**Cost:** The later job must be undone first.

**Test:** `TestUndoLeavesTheEqualRowsOfALaterJob`.
