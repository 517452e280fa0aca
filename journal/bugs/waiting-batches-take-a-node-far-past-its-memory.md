# Waiting batches take a node far past its memory

**Found by:** a tester (a model), part "caveats".

**Showed:** A thousand batches behind a migration took a node of 256 MiB to about 400.

**Cause:** Each had its own watchers, calls and copies of the queue, and nothing bounded their number.

**Fix:** They share those. A node refuses a new job with 1205 once the cluster has as many as it could coordinate alone. A repeated label still attaches.
That first allowed 64 KiB for each, and the script still reached 292 to 313 MiB. A waiter's five stacks alone took 100 KiB, mostly for copies of the job's record. They now take 62, the limit allows 96 in all, and it leaves 24 MiB to the jobs that run.

**Cost:** A client may have to send its job again.

**Test:** `TestAFullBacklogRefusesNewJobsButAttachesALabel` and `TestAFullQueueOfJobsLeavesMemoryToRunThem`.
