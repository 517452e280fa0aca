# A starting node read its groups while it loaded them

**Found by** the race detector, on real members.

**Showed** as a race on a map, which can end the process.

**Cause.** The goroutine that records cutoffs started before `loadGroups`, which takes no lock.

**Fix.** It starts afterwards.

**Test.** `TestImportOutlivesARollingRestartOf24Nodes`, with `BULKHEAD_RACE=1`. Without that it fails only by chance.
