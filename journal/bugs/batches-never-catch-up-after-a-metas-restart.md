# Batches never catch up after a metas restart

**Found by:** a tester (a model), part "scale".

**Showed:** After 25 s without the metas, a table's queue served fewer batches than arrived, for good.

**Cause:** Every claim decoded the whole queue, and every change copied and sorted all jobs. The claim of the first in line also lost to each newcomer.

**Fix:** Successive copies of the state share their records, and claims use those. A batch that has its place depends only on the tickets ahead of it, and sleeps until the one before it has left. Behind a long queue, up to 48 batches share a small table, so their groups are larger.

**Cost:** A change still copies an index of about 100 bytes for each waiter. The limit on jobs bounds that.

**Test:** `TestTheHeadOfABacklogLosesOnlyToThoseWhoJoinAhead`, `TestAChangeAllocatesTheSameHoweverLongTheQueueIs`.
