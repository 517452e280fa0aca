# An index build surveys rows that are newer than its table

**Found by** CI, once, in the fault test "a leader asks a cut-off peer for its files". A build failed with "stored entries near key 37 have fields that their index lacks".
The bug came with f16f0081, and was in no release.

**Cause.** No stored data was damaged. Before its claim, a build samples one shard. It read the table's definition once, but took a new timestamp for each attempt.
A cut link delays the sample, and meanwhile the test adds a column and writes rows that have it. Those rows then had one field more than the definition.
The run's logs were gone, so the cause was found by reading. The new test gives the same message.

**Fix.** The definition and the timestamp come from one answer of the catalog, and that snapshot is pinned. Every other caller of `ScanBatches` was read for the same mistake:
each takes both from one view, or holds a claim or a reservation that keeps schema changes out.

**Test.** `TestAColumnIsAddedWhileABuildSurveysItsTable`.
