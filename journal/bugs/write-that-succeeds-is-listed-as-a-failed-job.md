# A write that succeeded was listed as a failed job

**Found by** a tester (a model).

**Showed.** A LOAD DATA IGNORE met a duplicate of a second unique key, and succeeded. SHOW IMPORT JOBS had a failed import, and BulkheadJobFailed fired for a day. A DELETE whose job would have waited did the same.

**Cause.** Such a write is first tried as a job, and then runs as a transaction, which leaves no record.

**Fix.** Once the transaction has committed, the statement marks its failed jobs as superseded, and no list has those. To hide a tried job as it fails would also hide one whose transaction then proves too large.

**Cost.** One more write to the catalog for such a statement. The job is listed while the transaction runs, and stays so if the node is lost before the mark.

**Tests.** `TestALoadDataThatSucceedsLeavesNoFailedJob`, `TestAWriteOfMiddleSizeLeavesNoFailedJob`.
