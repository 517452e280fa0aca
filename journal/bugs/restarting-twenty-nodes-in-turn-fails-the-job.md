# restarting-twenty-nodes-in-turn-fails-the-job

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** After 20 nodes had restarted, an import failed with "workers were lost 20 times".
- **Cause:** A round gave up one node's outputs, and a job had 20 rounds.
- **Fix:** A failed round gives up the outputs of all restarted processes. Rounds count from the last staged shard, and the first loss of each node is free.
- **Cost:** One call to each restarted node after a failed round.
- **Test:** `TestImportOutlivesARollingRestartOf24Nodes` in test/faults.
