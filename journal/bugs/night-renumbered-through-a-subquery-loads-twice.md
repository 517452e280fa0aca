# A night that was renumbered through a subquery loads twice

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** After INSERT … SELECT with a scalar subquery or LATERAL on its own table, and a DELETE of the old rows, the file loaded again. 22 other shapes of query were refused.

**Cause** (read). `copiedBy` (c045a401) misses subqueries among the outputs and a LATERAL's outer columns, and takes a correlated aggregate for one total.

**Fix.** None yet. 0.8.0 has the bug too.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
