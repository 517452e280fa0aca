# A batch with no header lost its rows behind an ADD COLUMN

**Found by** a tester (a model), in an earlier fix that was never released.

**Showed.** It failed with 1105, or with `max_bad_rows` succeeded and stored nothing.

**Cause.** Only a second plan kept such an import to the columns that it had found. A batch that becomes a job makes its first plan after the migration.

**Fix.** Every recipe keeps to the columns that the statement found.

**Cost.** None.

**Test.** `TestABatchWithNoHeaderLeavesAnAddedColumnEmpty` in test/virtual.
