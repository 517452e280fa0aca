# Steady corrections kept deleted rows on the disk

**Found by** a tester (a model). Script: `corrections-keep-deleted-rows-on-disk-for-good`.

**Showed.** The unique values of a deleted range stayed in the table files long past `erase_deleted_seconds`, for as long as small corrections kept coming.

**Cause.** The purge of deletions and that of retirements each wait for more work if the index was purged lately. They shared that time, though neither does the other's work. So each could put the other off for good.

**Fix.** Each kind has its own time, and so waits for at most a seventh of `erase_deleted_seconds`.

**Cost.** None, but for the purges that were left out.

**Tests.** `TestRetiredEntriesArePurgedInTimeBesideSteadyCorrections` and its mirror, `TestDeletionsArePurgedInTimeBesideSteadyRetirements`.
