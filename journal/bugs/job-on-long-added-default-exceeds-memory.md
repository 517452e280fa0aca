# A job on a long added default exceeds the memory

**Found by** a tester (a model), part "jobs". Script: `job-on-long-added-default-exceeds-memory`.

**Showed.** A `replace_where` on a column with a default of 300 KB took twice the memory.

**Cause.** Batches are cut by their stored size, which lacks the default.

**Open.** No fix has been tried yet.

**Test.** `TestKnownWaysPastTheMemory`, expected to fail.
