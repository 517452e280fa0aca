# A cluster with dots in its names did not restore

**Found by:** a tester (a model), part "backup".

**Showed:** RESTORE CLUSTER failed at its end, given table `c` of database `a.b` and table `b.c` of database `a`.

**Cause:** Both were staged under one name.

**Fix:** The staging name tells them apart.

**Cost:** None.

**Test:** `TestAClusterWithDotsInItsNamesAndANamesakeOfARoleRestores`.
