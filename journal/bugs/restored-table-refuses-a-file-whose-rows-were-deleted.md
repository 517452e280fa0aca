# A restored table refuses a file whose rows were deleted

**Found by:** a tester (a model), part "backup".

**Showed:** The original table took the file again, and its restored copy asked for `reload`.

**Cause:** A backup lacks each load's range of keys, which is the proof that no row is left.

**Fix:** Open. The refusal changes nothing.

**Cost:** None.

**Test:** `TestARestoredTableTakesAFileWhoseRowsWereDeleted`, an expected failure.
