# A `replace_where` passes an upload or a copy in a busy node's line

**Found by** the model test, with few turns. It was then excused there.

**Showed.** A LOAD DATA, a SEND, or an import with ALSO INTO or FROM TABLE waited for its node. A later `replace_where` ended first, and both editions stayed.

**Cause.** Only an import of files into one table was numbered and announced as it entered the line.

**Fix.** All are, for each of their tables. An upload's announcement ends once it has its ticket, so that a slow client can still lose its place.

**Cost.** A later TRUNCATE, DROP or RENAME that passes one of them in the line fails it with 1213, as it does a batch.

**Test.** `TestALaterReplacementWaitsForEveryKindOfImportInABusyNodesLine`, and `TestEveryOperationWhileMostWaitInLine` without its excuse.
