# Under a rate limit, an import of small files stayed minutes in the phase claim

**Found by** the older script long-import-keeps-its-table-without-a-majority, which did not end in 3 of 4 runs.

**Showed** The script waits for the phase encode, and missed it: the job had read all its files ahead by then.

**Cause.** Our own fix. A job reads the first 64 KiB of each file under its claim. That was charged to the rate limit a third time, in turns with the job's own reading ahead.

**Fix.** The head of a file that has just been summed is not charged again.

**Test.** `TestTheRateLimitSparesOnlyTheHeadsOfSummedFiles`.
