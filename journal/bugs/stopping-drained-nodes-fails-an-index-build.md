# stopping-drained-nodes-fails-an-index-build

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** CREATE INDEX failed once the three drained nodes were stopped.
- **Cause:** A task was tied to the nodes that held its shard when the round began.
- **Fix:** The scheduler follows the shard map, for every kind of job and for CHECK TABLE.
- **Cost:** None.
- **Test:** `TestUnitsFollowTheirShardsToNewNodes` in schedule.
