# Long rows in overlapping nights pass the memory

**Found by** a tester (a model), part "storage". Script: `long-rows-in-overlapping-nights-pass-memory`.

**Showed.** A scan of 16 overlapping nights with 6 MiB rows takes over 400 MiB of 256.

**Cause.** A reader holds a page of every overlapping run, and a long row is a page.

**Open.** No fix has been tried yet.

**Test.** `TestKnownWaysPastTheMemory`, expected to fail.
