# A second DELETE removed a batch that was sent after it

**Found by** a tester (a model) of [the fix for a batch beside a night](batch-beside-a-night-passes-the-delete-of-a-lost-node.md), with the script of this name. 0.6.0 has it too.

**Showed.** With no fault, a batch passed a DELETE that was queued behind another, and that then removed its rows.

**Cause.** Batches passed a waiter for any sharer, where the manual lets them pass only one that waits for an import.

**Fix.** A job that removes rows does not count a running DELETE or UPDATE among those.

**Cost.** Batches that come after the second DELETE wait until the first has ended.

**Test.** `TestNoBatchPassesAWaitingDelete` in internal/cluster/catalog/fence.
