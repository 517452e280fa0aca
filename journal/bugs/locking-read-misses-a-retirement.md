# A locking read did not notice that a large DELETE had removed its rows

**Found by:** a tester (a model).

**Showed:** A transaction read a night FOR UPDATE, a DELETE retired the night, and the transaction committed an invoice for it. SERIALIZABLE did the same.

**Cause:** `Machine.Validate` had its own loop over versions. A retired entry keeps its version, and the iterator leaves it out.

**Fix:** Validate walks `Changes`, as the other readers of changes do, and looks the old entry up in the earlier snapshot. The other checks of a transaction all call it.

**Cost:** A read that meets a change opens a second cursor. One that meets a new retirement passes over the retired rows of its span.

**Tests:** `TestALockingReadLosesToARetirementOfItsRowsOnly`, and `TestATransactionThatReliesOnARowNoticesItsRetirement` for INSERT IGNORE and the other checks.
