# LOAD DATA REPLACE passed an earlier UPDATE of its row

**Found by:** a tester (a model).

**Showed:** The load ran as a transaction and replaced row 7. The waiting UPDATE, which was to renumber that row, then spared it. Neither order of the two gives that result.

**Cause:** Only a load that skips or refuses duplicates asked whether an earlier removal takes the stored row.

**Fix:** A load that replaces asks too.

**Cost:** It waits for that removal, as the manual says.

**Test:** `TestALoadDataThatReplacesARowWaitsForAnEarlierUpdateOfIt`.
