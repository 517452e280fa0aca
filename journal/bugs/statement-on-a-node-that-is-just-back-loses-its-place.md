# A statement on a node that was just back lost its place

**Found by** `TestBatchesOutliveTheNodeThatHasStagedTheirGroup`, which failed in 2 of 30 runs.

**Showed.** An ALTER TABLE that was sent after a node had resumed got 1297, "lost its place in the queue while its node was out of touch".

**Cause.** The elected meta takes up to a quarter of a second to mark a node as live again. Meanwhile it drops every ticket under that node's lease, also a new one.

**Fix.** A statement learns whether its node's lease has lapsed before it queues, and if so waits up to 5 s for it.

**Cost.** One more call to a meta for each migration.

**Test.** `TestAStatementOnANodeThatIsJustBackKeepsItsPlace` in internal/cluster/catalog.
