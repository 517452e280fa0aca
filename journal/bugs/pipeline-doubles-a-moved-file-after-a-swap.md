# A pipeline loaded a file again that had left its partition folder

**Found by** a tester (a model), part "features".

**Showed.** After a swap, `day=5/x.csv` was moved to `done/`, and its rows came twice. So did those of a grown copy.

**Cause.** The history knew one digest of a file, which has its folders' values in it.

**Fix.** The history also has such a file's bare content, and compares folders as the ledger does. A grown copy is left to the ledger, whose doubt now passes to a table that was filled by a query and takes the name. After a TRUNCATE it was [another bug](pipeline-loads-a-grown-copy-after-a-truncate.md).

**Cost.** One more write of the history for each file whose folders fill a column.

**Tests.** `TestAFileIsKnownInAndOutOfItsPartitionAfterATruncate`.
