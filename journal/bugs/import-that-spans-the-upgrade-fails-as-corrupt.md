# An import that spanned an upgrade failed as corrupt

**Found by** a tester (a model), part "operator".

**Showed.** Verification failed if the new release read the files otherwise than the one that had staged some shards.

**Cause.** Nothing recorded whose rules had made the staged files.

**Fix.** The spec has `Rules`. A job of other rules that fails verification begins again, once, at a new version (`fence.Restart`).

**Cost.** That job takes twice as long. A copy then reads its source as it is at that time.

**Test.** `TestJobThatAnEarlierReleaseStagedOtherwiseBeginsAgain`.
