# A join that the nodes refused scanned a table for each row

**Found by:** a tester (a model), part "queries".

**Showed:** It took over 17 s in place of one.

**Cause:** The hash table is tried once. That try was what proved the query large, so it was stopped, and never repeated.

**Fix:** A try that is stopped in this way does not count.

**Cost:** None.

**Test:** `TestAJoinThatTheNodesRefuseStillGetsItsHashTable`.
