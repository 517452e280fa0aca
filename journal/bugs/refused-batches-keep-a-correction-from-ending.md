# Refused batches keep a correction from ending

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A feed repeated stored rows, and each batch got 1062. A correction of those rows, which took 5 s alone, began again for as long as the feed ran.

**Cause:** Each check of its keys met a batch that had ended by the end of the check, and any ended rival called for another.

**Fix:** A rival that has failed or was cancelled calls for none. One that the history has dropped still does.

**Cost:** One read of the rival's record.

**Test:** `TestAJobChecksAgainOnlyForARivalThatMayHaveBeenPublished`.
