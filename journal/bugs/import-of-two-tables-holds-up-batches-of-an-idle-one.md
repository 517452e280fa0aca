# An import of two tables held up the batches of an idle one

**Found by:** a tester (a model), part "caveats".

**Showed:** A batch into a table that no job held waited for another table's night.

**Cause:** The joint load had a ticket at both tables, and a batch passed only tickets that waited for its own table.

**Fix:** A ticket says whether its load is held up at another table by more than later imports. Batches pass it for that long.

**Cost:** None. The fix needs cluster version 6.

**Test:** `TestBatchesPassAJointLoadOnlyWhileItWaitsElsewhere`.
