# status-says-safe-though-a-replica-is-cut-off

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** With the link between two nodes cut, `status` allowed the restart of the third, which stopped every shard.
- **Cause:** A replica counted if it had caught up once since its start.
- **Fix:** Each node that is asked greets the nodes that share its shards, since an idle shard notices no cut. A failed link, a replica without a leader, and one that has been behind its leader for 3 s each make a restart unsafe.
- **Cost:** A few more calls for each `status`.
- **Test:** `TestNoRestartIsSafeWhileAReplicaGetsNoWrites` in health.
