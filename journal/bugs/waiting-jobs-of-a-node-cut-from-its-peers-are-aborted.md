# Waiting jobs of a node cut from its peers are aborted

**Found by:** a tester (a model), part "history".

**Showed:** A node lost its links to the other two. After 55 s its waiting jobs failed, although every shard was in service.

**Cause:** The node looked for a cut only after a call had missed another node. Its probes went to its own replicas, which had no leader, and so missed none.

**Fix:** Any probe that takes over a second makes the node look. If it is cut off, it hands over all its jobs.

**Cost:** None.

**Test:** `TestANodeThatIsCutFromItsPeersHandsOverAJobThatOnlyWaits`.
