# Late batches become jobs, and stay stuck after an overload

**Found by:** a tester (a model), part "limits".

**Showed:** Three one-core nodes got four times their peak of batches for a minute, and then a tenth of it. They stayed at a few batches a second, with hundreds of jobs. If a node then died, jobs outlasted the promised two minutes.

**Cause:** A batch that waited too long for memory or for a loader became a job. A job that found no memory free, or that three loaders had failed, staged its own rows. Up to 48 did so at once, and each is compared with all the others on each shard. Only one of the ways there had a bound, and that was for each node.

**Fix:** A batch has one deadline of 60 s, and is then refused. It becomes a job only for a bad row, a rival, its size, a migration or a slow source. A job waits for memory, of which jobs have their own, and goes on from loader to loader. Every batch that stages alone first waits until few earlier ones share its table, on whatever node.

**Cost:** In an outage of over a minute a batch gets 1297 and is never listed, where it used to become a job that was aborted. On three nodes with 96 shards, eight batches stage alone at once.

**Test:** `TestALateBatchWaitsUntilItsDeadlineAndNeverBecomesAJob`, `TestAJobWaitsForMemoryAndDoesNotStageAlone`, `TestBatchesThatStageAloneTakeTurnsAcrossTheCluster`.
