# A batch hides a failed night

**Found by** a tester (a model), as a lead with no script.

**Showed.** On a table with batches, the next one that succeeded cleared BulkheadJobFailed, and BulkheadNightMissing never fired.

**Cause.** Both went by the table's latest import of any size.

**Fix.** The history and a new metric also have the latest import of two classes: those of over 16 MiB, and those together with the ones that have a wildcard. Size alone would not do, since a night whose files are missing has none. Both alerts follow each class.

**Cost.** Up to six more records for each table. A night of under 16 MiB with no wildcard still counts as a batch. If it is a batch with a wildcard that follows a night with missing files, only BulkheadNightMissing fires, and only if the nights are large. Both are open: neither size nor wildcard tells such jobs apart, and a series for each folder would never clear where folders are dated.

**Test.** `TestBatchesLeaveTheMetricOfAFailedNight`, `TestBatchesDoNotMakeATablesLatestNightSurplus` and `TestAlertsFireOnRecordedSeries`. `TestABatchLeavesTheFailureOfASmallNight` and `TestABatchWithAWildcardLeavesTheFailureOfAMissingNight` are expected to fail.
