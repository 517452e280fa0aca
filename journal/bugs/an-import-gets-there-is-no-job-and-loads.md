# An import gets "there is no job", and loads

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A node lost the metas just as they recorded its import. Another node published the job, and a thousand batches pushed it out of the history. The first node's repeat then failed with a definite error.

**Cause:** A receipt lasts five minutes, but its job only for the next 1,000. The failed lookup passed for the statement's refusal.

**Fix:** A job that a receipt names and the history lacks gives 1180, for every kind of submission. So does a job that a command can no longer follow.

**Cost:** None.

**Test:** `TestARepeatOfASubmissionWhoseJobIsForgottenHasAnUnknownOutcome`.
