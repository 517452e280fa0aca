# A failed withdrawal passed for a refusal

**Found by** a tester (a model), by reading. Nobody has seen it on real processes.

**Showed.** A batch whose loader is silent is withdrawn by a write to the catalog. If the catalog refused that write, the client got its error as a definite one, although the loader could still publish the batch.

**Cause.** Only a lost answer counted as undecided.

**Fix.** Any error of that write is 1180.

**Cost.** None.

**Test.** `TestAFailedWithdrawalLeavesTheOutcomeOfItsBatchUnknown`.
