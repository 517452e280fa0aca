# Batches that leave their groups swamp every shard

**Found by:** a tester (a model), part "scale".

**Showed:** With a zone away, one of 48 nodes was down for 35 s. Next to no batch got through in the 90 s after its return.

**Cause:** A batch whose group failed, or took 30 s, staged its own rows. So up to 128 each loaded every shard at once. Each waiting job also probed all shards.

**Fix:** After a fault a batch applies to another group, and so does one that was taken over. Those that must go alone do so eight at a time. A node probes once for all its jobs, and tells the shards of two aborted loads at a time.

**Cost:** Batches whose keys lie among each other's may wait for their turn.

**Test:** `TestTheMembersOfAGroupThatFailsJoinAnother`, `TestABatchThatIsTakenOverJoinsAGroup`.
