# Queued jobs aborted in turn when a group lost the metas

**Found by** a tester (a model), part "history".

**Showed** with the three nodes of one replica group cut off from the metas alone. Each queued job claimed the table and failed 40 to
60 s later, so four jobs held it for 170 s or more.

**Cause.** Two judges of an outage disagreed. The watch that waiting jobs keep asked the shards' leaders, which answered. Work and
files go only to nodes with a lease, and the scheduler's patience begins anew with each job.

**Fix.** The watch also counts a shard as out while most of its holders have no lease. So the whole queue ends after 45 s of that.

**Cost.** None: no load can be staged on such a shard.

**Test.** `TestQueuedJobsEndTogetherOnceAGroupHasLostItsLeases`.
