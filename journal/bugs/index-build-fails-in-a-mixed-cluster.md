# An index build fails during a rolling upgrade

**Found by:** a tester (a model), part "operator".

**Showed:** A build that a node of 0.6.0 coordinated got a false 1062, or failed its verification. No release has this.

**Cause:** When builds began to compare digests, the old call for counts was answered from a report that has no count of rows.

**Fix:** The count of rows is that of the entries which they call for.

**Cost:** None.

**Test:** `cluster.check` in internal/bulk/verify, which the tests of stored tables call.
