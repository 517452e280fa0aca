# steady-updates-starve-a-purge

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** A few updates a second kept a purge from ever ending.
- **Cause:** A copy of a run is thrown away if collection takes an entry out meanwhile, and the next copy was as long.
- **Fix:** After one wasted copy, the purge erases 32 pages at a time. Holding collection back during the copy would stall the shard, and patching the copy afterwards would not be atomic.
- **Cost:** Such a purge writes its pages through the log, and needs a compaction.
- **Test:** `TestPurgeEndsThoughCollectionSpoilsEveryCopy` in shard.
