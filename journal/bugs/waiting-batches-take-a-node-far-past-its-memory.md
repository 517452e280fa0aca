# Waiting batches take a node far past its memory

**Found by:** a tester (a model), part "caveats".

**Showed:** A thousand batches behind a migration took a node of 256 MiB to about 400.

**Cause:** Each had its own watchers, calls and copies of the queue, and nothing bounded their number.

**Fix:** They share those. A node refuses a new job with 1205 once the cluster has as many as it could coordinate alone. A repeated label still attaches.

**Cost:** A client may have to send its job again.

**Test:** `TestAFullBacklogRefusesNewJobsButAttachesALabel`.
