# A SEND in a busy node's line overwrites a later batch

**Found by** a model, which read the fix for LOAD DATA.

**Showed.** A SEND waited for its turn while a correction of the same row went to another node. The SEND's import then put the older value back.

**Cause.** It took a new ticket when its node asked for the file.

**Fix.** Its ticket has the number of its arrival. One that may have `replace_where` also waits for the corrections that have claimed the table meanwhile, since they have not seen it.

**Cost.** One timestamp for each SEND that waits in line.

**Test.** `TestASendInABusyNodesLineSparesALaterBatch`.
