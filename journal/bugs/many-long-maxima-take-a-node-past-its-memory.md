# Many long maxima took a node past its memory

**Found by** a tester (a model), part "access".

**Showed** as over 1 GiB on a node of 256 MiB, for 1,000 MAX() of half a megabyte.

**Cause.** Each expression's text was bounded, but not their sum, nor that of the few groups that never spill.

**Fix.** Both sums are bounded for each worker. Past that the gateway runs the query, and counts its memory.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
