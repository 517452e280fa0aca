# A replica that awaited its copy never voted again

**Found by:** a tester (a model), part "core".

**Showed:** After a pause of five seconds during the copies, up to 28 of 48 shards had no leader for good.

**Cause:** Raft is not ticked on a replica that may not stand. So it never forgot its leader, and ignored every pre-vote as one within that leader's lease.

**Fix:** Such a replica forgets a leader that has been silent for an election's timeout. Ticking it would have let it stand, with a disk that may be old.

**Cost:** None.

**Test:** `TestAReplicaThatAwaitsItsCopyVotesAgainOnceItsLeaderIsGone`.
