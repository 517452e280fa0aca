# Two copies at once let a RENAME lose a write

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A table was copied in two halves side by side, and a row changed between their starts. The RENAME that should have been refused succeeded.

**Cause:** Each copy asked at its claim whether the table kept rows of an earlier one. Neither was published then, so the last to end put its snapshot in the other's place.

**Fix:** The write that publishes a copy counts any load since its claim as kept rows, and the table remembers the older of the two snapshots.

**Cost:** A copy that replaces all rows no longer refreshes the table if any load was published meanwhile.

**Test:** `TestATableIsOnlyAsFreshAsTheOlderOfTwoCopiesAtOnce`.
