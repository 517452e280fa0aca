# Shards that were added in an outage had one replica

**Found by:** a tester (a model), part "caveats".

**Showed:** With two of three nodes down, new shards confirmed writes on the third, whose disk then lost them.

**Cause:** Placement accepted a first group of any size.

**Fix:** `placement.Added` gives no targets until each shard can have all its replicas.

**Cost:** `SET GLOBAL shards` waits for the nodes.

**Test:** `TestNoShardIsAddedUntilItCanHaveAllItsReplicas`.
