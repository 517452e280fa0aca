# A job's outcome waits for a node whose disk is full

**Found by** `TestPromisesHoldUnderFaults`, seed 27, once on a crowded machine.

**Showed** One node's store waited for room. An index build then stood in `verify` until it was aborted, and three jobs' calls to log their outcomes ran out of time.

**Cause.** It was found by reading, and stacks of two later failures bore it out. A commit that waits for room holds its shard's lock. The call that logs an outcome first looks at the prepared loads of all the node's shards, under those locks. The node answers pings, so its callers did not go elsewhere.

**Fix.** That look reads a copy of the header, and takes no lock.

**Test.** `TestALookAtAPreparedLoadWaitsForNoWrite`. On a crowded machine the trial failed 4 of 10 runs before the fix, and none of 16 after it, at a lower load.
