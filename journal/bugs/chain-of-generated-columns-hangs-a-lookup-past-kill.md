# A chain of generated columns hung a lookup

**Found by** a tester (a model), part "access".

**Showed** on a row older than 50 generated columns, each of which reads the two before it.

**Cause.** Each lacking column decoded the row again for its sources, so the work grew exponentially.

**Fix.** The lacking columns are worked out once each, in order.

**Test.** `TestAnOlderRowWorksOutEachGeneratedColumnOnce`.
