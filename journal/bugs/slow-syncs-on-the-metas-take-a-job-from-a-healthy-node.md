# Slow syncs on the metas take a job from a healthy node

**Found by:** a tester (a model), part "scale".

**Showed:** While the metas' syncs took 300 ms, they called a healthy coordinator slow, and moved its job.

**Cause:** After a poll was stamped as answered, the meta asked etcd for its revision, and so waited for a sync. That counted as the node's lag.

**Fix:** The reply goes by a stored number. That came with the fix of read-after-a-successful-import-misses-its-rows.

**Cost:** None.

**Test:** `TestAPollIsAnsweredWithoutAskingEtcd`.
