# Long computed values take any memory

**Found by** a tester (a model), part "clients". Script: `long-values-take-any-memory`.

**Showed.** User variables, an UPDATE to a long value, and a row of many long values take a node to gigabytes.

**Cause.** Batches are sized by the rows as they are read, and variables are never counted.

**Open.** No fix has been tried yet.

**Test.** `TestKnownWaysPastTheMemory`, expected to fail.
