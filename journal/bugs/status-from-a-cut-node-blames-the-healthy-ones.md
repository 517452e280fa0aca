# Status from a cut node blamed the healthy ones

**Found by:** a tester (a model), part "operator".

**Showed:** It called both down, and every shard unavailable.

**Cause:** A node was down if the surveying one did not reach it.

**Fix:** Before it calls a shard unavailable, the node has the elected meta ask the silent nodes that hold their leases.

**Cost:** Such a status takes some seconds longer.

**Test:** `TestANodeThatIsCutFromItsPeersSaysSo`.
