# After an accepted loss, a plain index missed rows

**Found by:** a tester (a model), part "core".

**Showed:** The remaining replica was older than the index. `WHERE customer = 7` gave 0 of 10 rows.

**Cause:** Only unique indexes were checked again, since other entries lie with their rows. But a build adds those later than the rows.

**Fix:** Every index is unchecked after a loss. A check counts only for the loss that it followed.

**Cost:** `accept-loss` reads more tables, which are out of service until then.

**Test:** `TestAnAcceptedLossProvesIndexesAndConstraintsAgain`, `TestACheckCountsOnlyForTheLossThatItFollowed`.
