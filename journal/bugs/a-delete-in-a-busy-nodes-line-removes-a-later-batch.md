# A DELETE in a busy node's line removes a later batch

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** 400 slow reads filled a node's turns. A DELETE waited, a batch was sent a second later and confirmed, and the DELETE then removed it.

**Cause:** A write's line came from its first snapshot, which it took only once it had its turn. The same held for a correction's ticket, and for any other delay before that snapshot, such as a pause or a cut from the metas.

**Fix:** A statement that may overwrite rows takes a timestamp before it waits. That is a write's line, and the ticket of a correction with `on_duplicate = 'replace'`.
An import with `replace_where` or `'update'` cannot enter the queue's past, so it does not wait at its node at all.
If a place still comes over 1 s after the kernel received the statement, the imports since the node's news of that time count as later: a transaction gets 1213 at such a row, and a job or a correction 1297.

**Cost:** One timestamp, shared with others, for each such statement that waits. Only the limit on jobs holds off those two kinds of import.

**Left:** A delay of under 1 s, or on the way to the node, goes unnoticed. So does one of a correction's write to the catalog. An upload takes its place when it is asked for its file.

**Tests:** `TestAWriteInABusyNodesLineSparesALaterBatch`, `TestACorrectionInABusyNodesLineSparesALaterBatch`, `TestAWriteWhoseLineComesLateTakesNoRowOfTheMeantime`.
