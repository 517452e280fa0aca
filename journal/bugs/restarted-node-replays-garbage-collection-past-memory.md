# A returning node replayed collections past its memory

**Found by** a tester (a model), part "storage". Script: `restarted-node-replays-garbage-collection-past-memory`.

**Showed.** A node of 256 MiB took 460 as it caught up.

**Cause.** An entry's turn at the memory went by the length of its command. A Collect is a few bytes, and rewrites up to 512 pages.

**Fix.** A Collect on a shard with runs takes a turn for those pages. A turn is waited for 2 s at most, so this is no proof of a bound.

**Test.** `TestANodeCatchesUpWithCollectionsWithinItsMemory`.
