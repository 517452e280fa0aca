# Status called a restart safe with two metas

**Found by:** a tester (a model), part "operator".

**Showed:** After `remove-meta`, `status` exited 0, and stopping either meta stopped the cluster.

**Cause:** Three live metas were asked for only if a listed one was down.

**Fix:** Two metas are never safe to restart.

**Cost:** None.

**Test:** `TestNeitherOfTwoMetasCanRestart`.
