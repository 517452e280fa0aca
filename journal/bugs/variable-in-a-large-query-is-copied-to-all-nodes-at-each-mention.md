# A variable was copied to all nodes at each mention

**Found by** a tester (a model), part "access".

**Showed** as over 1 GiB on a node of 256 MiB, for 300 mentions of 1 MB.

**Cause.** Each mention became a constant of the request, with no bound on their sum.

**Fix.** `pushdown.Room` bounds the long constants of a request at 2 MiB. A first fix counted them only in the planner, and the test found that a scan's own filter escaped it.

**Cost.** Past the bound the gateway judges the rows, which is slower.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
