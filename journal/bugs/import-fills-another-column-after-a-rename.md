# An import filled another column after a rename

**Found by** a tester (a model) for a batch, and by a model that read the code for a night.

**Showed.** After `RENAME COLUMN price TO price_usd, ADD COLUMN price`, an import that was sent earlier succeeded with its dollars in the new column. It took a batch that became a job, or a job that was taken over during its listing.

**Cause.** Only the plan knew which columns the statement meant, and neither had one.

**Fix.** The statement notes the columns that it fills or reads in its `Spec`, and every plan is held to those. The plan's own check is gone.

**Cost.** A job's record has those names. A batch with no record gets 1213 if such an ALTER passes it, whereas the ALTER waits for a job that has begun to read.

**Test.** `TestABatchThatBecomesAJobKeepsItsColumns` in test/virtual, and `TestAStatementKeepsItsColumnsWithoutAPlan` in internal/bulk/plan.
