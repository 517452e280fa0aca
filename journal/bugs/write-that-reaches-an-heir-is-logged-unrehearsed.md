# write-that-reaches-an-heir-is-logged-unrehearsed

- **Found by** `.ci/run` on `9056fe3`, where `TestWriteThatMeetsDamageOnEveryReplicaStopsNoShard` hung. Under load it then did so in 4 of 60 runs.
- **Showed:** A write into a block that all replicas had damaged [still stopped the shard](block-damaged-on-every-replica-stops-its-shard.md), and later writes to it waited without end.
- **Cause:** A follower skipped the rehearsal, counting on Raft to refuse the write. But a leader that meets damage hands over just as the write is offered to its heir, which so could lead a moment after the skip.
  And a proposal waited for its entry to be applied, with no bound, on a leader that could apply nothing and had nobody to hand over to.
- **Fix:** A replica waits until it leads, or refuses, and then always rehearses: again after each thing that blocked the write, which may have linked a load.
  A leader that cannot apply logs nothing more, and ends a waiting proposal after 3 s. The statement gets 1297 with the cause.
- **Cost:** A blocked write reads its keys once more. Damage on all replicas still stops a shard if it arises between the rehearsal and the entry. Statements there now fail. Links are [rehearsed too](one-flipped-bit-in-a-staged-file-ends-all-tables-of-a-lone-node.md), which was first thought impossible.
- **Test:** `TestWriteThatReachesAnHeirBeforeItLeadsStopsNoShard` in test/replication; `TestProposalsEndWhileNoReplicaCanApply` in replica.
