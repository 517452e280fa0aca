# An old cutoff made a current replica count as lost

**Found by:** a tester (a model), part "core".

**Showed:** After two nodes were given up, every shard was called lost, though the third had every write.

**Cause:** A given-up node's last cutoffs counted, however old.

**Fix:** A cutoff says nothing of a log that has a later term than the given-up node recorded.

**Cost:** None.

**Test:** `TestACutoffSaysNothingOfAReplicaThatHasCaughtUpSince`.
