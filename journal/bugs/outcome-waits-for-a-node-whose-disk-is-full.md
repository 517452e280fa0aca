# A job's outcome waits for a node whose disk is full

**Found by** `TestPromisesHoldUnderFaults`, seed 27, once on a crowded machine.

**Showed** One node's store waited for room. An index build then stood in `verify` until it was aborted, and three jobs' calls to log their outcomes ran out of time.

**Cause.** By the logs and by reading, since no stacks were kept: a commit that waits for room holds its shard's lock. The call that logs an outcome first looks at the prepared loads of all the node's shards, under those locks. The node answers pings, so its callers did not go elsewhere.

**Fix.** That look reads a copy of the header, and takes no lock.

**Test.** `TestALookAtAPreparedLoadWaitsForNoWrite`. The trial itself did not fail on demand.
