# A job that begins with no live node loads a night twice

**Found by:** seed 15 of `TestEveryOperationBesideEveryOther`, in about one run of fifteen. 0.8.0 has the same line.

**How it showed:** Under a pause of the meta, a correction was sent twice, and an UPDATE moved one of its rows to another key in between. The second import stored that row again. A plain import of a renumbered night did so too.

**Cause:** The comparison of first keys had at most one part for each node that was live when the job began. Every lease had lapsed in the pause, and the job began before the nodes had new ones. So the comparison had no part, found no pair, and that counted as "no row is stored twice".

**Wrong guesses:** The ids of the jobs were out of order, so I first suspected the record of which rows a correction has met. Then I suspected a met row that had been copied under another key. That is a bug too, and still open: see `TestRepeatsThatTheGuardStillMisses`. A log of the rows that each round of the comparison read showed that the last round read none.

**Fix:** The comparison has at least one part. The other uses of that number only size tasks and waits.

**Cost:** None.

**Test:** `TestAJobThatBeginsWithNoLiveNodeStillComparesItsRows`.
