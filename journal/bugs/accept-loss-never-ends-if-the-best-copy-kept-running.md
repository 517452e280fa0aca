# An accepted loss never ended if the best copy had kept running

**Found by:** a tester (a model), part "core".

**Showed:** The shards stayed without a leader, with every member up.

**Cause:** The others left the salvage to the best replica, which never surveyed, since it had not restarted.

**Fix:** A replica that has no leader and no part in electing one surveys too. It stops only if the verdict is that it should salvage the shard.

**Cost:** None.

**Test:** `TestAnAcceptedLossGoesOnFromAReplicaThatRanOnThroughAMove`.
