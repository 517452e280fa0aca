# An UPDATE with a join put old rows back over a later correction

**Found by:** a tester (a model).

**Showed:** The UPDATE ran a second job while a correction was about to be published. Both succeeded, 30,000 corrections were lost, and a unique value was stored twice.

**Cause:** Between its jobs the UPDATE's place held up no correction. Its next job waited for those that had passed only if it had a condition, and a job from a query has none. The shard's last check saw only what transactions had written.

**Fix:** The job waits whether or not it has a condition. [The shard](../a-missed-wait-is-harmless.md) also refuses a deletion of a row that another load has changed or is about to.

**Cost:** Such an UPDATE waits for the corrections that have claimed the table.

**Test:** `TestAJobWaitsForTheCorrectionsThatHavePassedItsPlace`, `TestAMissedWaitBreaksNoIndex`.
