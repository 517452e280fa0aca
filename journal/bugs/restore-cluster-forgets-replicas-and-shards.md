# RESTORE CLUSTER forgot replicas and shards

**Found by:** a tester (a model), part "backup".

**Showed:** A cluster with five replicas came back with three, and nothing said so.

**Cause:** These two settings are kept apart from the others.

**Fix:** A backup holds them. The restore sets `replicas` if it has the nodes. It never sets `shards`, which cannot be lowered, and warns of either that it leaves.

**Cost:** None.

**Test:** `TestAClustersRestoreSetsItsReplicasOrWarns`.
