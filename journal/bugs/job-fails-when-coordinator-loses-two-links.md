# job-fails-when-coordinator-loses-two-links

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A coordinator that was cut off from the other two nodes of its group failed the job.
- **Cause:** It handed over only if it missed most of all nodes.
- **Fix:** It also hands over if it misses most live holders of any shard.
- **Cost:** If those nodes are themselves cut off, two needless handovers precede the abort.
- **Test:** `TestJobLeavesACoordinatorThatIsCutOffFromItsGroup` in test/faults.
