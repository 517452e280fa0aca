# Slow disks split the vote again and again

**Found by** CI, on a crowded machine.

**Showed** as two replicas that elected nobody in 20 s. Elections in 0.6.0 have as long a tail.

**Cause.** Raft spreads its timeouts over less time than a slow write takes, so both replicas kept standing together.

**Fix.** After each failed election, a replica other than the preferred one waits longer, at random.

**Cost.** After several failed elections, such a replica stands up to six timeouts later.

**Test.** `TestSlowDisksElectALeader`, unchanged, which fails only by chance without the fix. The slowest of 240 runs took 7.0 s before it, and of 480 runs 3.8 s after.
