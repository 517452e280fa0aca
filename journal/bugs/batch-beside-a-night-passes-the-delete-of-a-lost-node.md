# A batch beside a night passed the DELETE of a lost node

**Found by** a tester (a model) of [the fix that queues a DELETE at once](delete-of-a-lost-node-removes-the-night-loaded-after-it.md), with the script of this name.

**Showed.** While a long import ran, a batch still passed a listed DELETE whose node was lost, and that then removed its 40,000 rows.

**Cause.** Batches pass a waiter while the sharers that it found are still there. The DELETE counted the night among those, though it could run beside it.

**Fix.** It counts only the sharers that it must wait for: a removal or a correction, or all of them if it is behind a lasting waiter or a failed build's index.

**Cost.** None. That list is made once, so if the lasting waiter is cancelled while the DELETE's node is lost, batches go on passing it until the takeover.

**Test.** `TestNoBatchPassesAWaitingDelete` in internal/cluster/catalog/fence.
