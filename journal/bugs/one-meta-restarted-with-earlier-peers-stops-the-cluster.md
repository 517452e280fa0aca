# One meta with earlier --peers stopped the cluster

**Found by:** a tester (a model), part "core".

**Showed:** It founded a catalog alone, and the two healthy metas stopped in its favour.

**Cause:** Flags that matched neither the stored roster nor the flags stored with it replaced the roster. Any elected rival that left a meta out stopped it, even one that the nodes refused.

**Fix:** Flags can only give a stored roster's metas other addresses. A serving meta ignores a rival that has an earlier roster, or that the nodes refuse.

**Cost:** Once the metas have been changed by command, flags can no longer leave any out.

**Test:** `TestFlagsChangeOnlyTheAddressesOfAStoredRoster`, `TestNoMetaStopsForOneThatStartedFromAnOldDisk`.
