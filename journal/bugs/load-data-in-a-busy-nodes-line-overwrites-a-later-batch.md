# LOAD DATA in a busy node's line overwrites a later batch

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** LOAD DATA REPLACE waited for its turn, while a correction of the same row went to another node. The older value stayed.

**Cause:** It took a timestamp before it waited, but took a new ticket at its turn.

**Fix:** Its ticket has the number of that timestamp. The write that queues it makes a batch's checks that nothing has passed it.

**Cost:** It gets 1213 if a later removal has begun while it was in line. With `replace_where` it cannot enter the queue's past, and is refused if the table has had an import meanwhile, or any table an upload.

**Test:** `TestALoadDataInABusyNodesLineTakesNoLaterRow`, `TestAnUploadInABusyNodesLineSparesALaterBatch`.
