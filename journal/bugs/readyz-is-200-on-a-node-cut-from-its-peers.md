# /readyz was 200 on a node that was cut from its peers

**Found by:** a tester (a model), part "operator".

**Showed:** Each read through it failed after a minute.

**Cause:** It asked only whether the replicas had caught up once.

**Fix:** The node also greets its peers, until most replicas of each of its shards have answered.

**Cost:** A few small calls for each probe.

**Test:** `TestANodeThatIsCutFromItsPeersSaysSo`.
