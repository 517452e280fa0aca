# Deleted rows return after one crash

**Found by** a tester (a model), part "storage".

**Cause.** `Union.Covers` took equal counts of lost entries for equal sets, so a purge dropped deletions.

**Fix.** A filter covers only runs that were whole when it was made. Others cost a look at their own filters.

**Test.** `TestAUnionDoesNotSpeakForARunThatHadLostEntries`.
