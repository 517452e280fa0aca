# A pipeline showed a file as loaded whose load had failed

**Found by** a tester (a model), part "features".

**Showed.** RETRY with FILE got 1062, and the file was `loaded` with no rows. A file that went back to an earlier content was `loaded` with the other's values.

**Cause.** After any failure the pipeline asked the ledger, which also remembers files whose rows were deleted or replaced.

**Fix.** A try that RETRY with FILE has asked for is never recognized, and a later RETRY repeats it. Nor is an edition that the pipeline has since superseded.

**Cost.** RETRY with FILE of a file whose rows are still there shows `failed`, with the reason, until the next RETRY.

**Tests.** `TestARetryThatFailsSaysSo`, `TestAFileThatGoesBackToAnEarlierEditionHasChanged`.
