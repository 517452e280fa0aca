# A shard waits for the log of a starved node

**Open.** It is what [the fix for starved nodes](starved-node-keeps-its-leads-work-and-replicas.md) leaves.

**Found by** a model, with that fix in place.

**Showed.** On the virtual clock, a node has a 200th of its core, and another replica dies. A write then waits over 10 s. On 96 machines, before that fix, a night's files took a starved node 12 s to fetch.

**Cause.** Two of three replicas must log a write, and a replica logs a load only once it has the files. If the node cannot do even that, or has a night's files still to fetch, its shards wait. Its replicas move only after two minutes.

**Weighed.** Jobs could wait for the slowest replica, which breaks promise 4. A replica could log a load without its files, but those would then be on one disk. Replicas could move sooner, but one slow night would then copy whole shards.

**Test.** `TestAWriteWaitsLittleForAMajorityWithANodeThatCannotKeepUpItsLog`, which is expected to fail.
