# A cancelled build made every batch wait for the night

**Found by:** a tester (a model), part "fence".

**Showed:** After a build beside a long import was cancelled, batches of three rows waited for that whole import.

**Cause:** The unfinished index goes with the last sharer, so the table was closed to all new ones.

**Fix:** Brief imports still join while a sharer from the build's time is there, since they don't put off its end.

**Cost:** None. The fix needs cluster version 6.

**Test:** `TestACancelledBuildHoldsUpNoBatchBesideTheNight`.
