# Calls kept going to a stranded node

**Found by** a tester (a model), on real processes. 0.8.0 has it too.

**Showed.** One node of five lost its links to two or three others. On a node that still reached it, each read of 300 keys took 3 to 6 s, and an UPDATE of 200,000 rows had not ended after 130 s.

**Cause.** The caller took it for the leader of shards that it had lost. It waited for a leader, refused, and the caller went on to another replica. But only a write's answer names the leader, and a node that answers pings is never doubted, so the next read went the same way.

**Fix.** After a refusal that took over a second, the caller asks the shard's other replicas who leads, as it does beside a silent node. Shunning the node would have lasted only 5 s at a time.

**Test.** `TestOnlyTheFirstReadsWaitForAStrandedNode`, whose 40 reads took four minutes.
