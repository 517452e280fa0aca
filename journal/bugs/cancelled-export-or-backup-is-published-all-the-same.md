# A cancelled export or backup was published

**Found by:** a tester (a model), part "review".

**Showed:** CANCEL succeeded, and yet the manifest or `_SUCCESS` was there.

**Cause:** The commit point is a write to the store, and the catalog learnt of it only afterwards.

**Fix:** `commitTo` first sets `Job.Committing`, which refuses CANCEL. A job that fails after that withdraws the file.

**Cost:** One more catalog write for each job. The field waits for cluster version 6.

**Test:** `TestAJobThatTheStoreHasCannotBeCancelled`.
