# A removal passed a batch in a busy node's line

**Found by** a tester (a model), in an earlier fix that was never released.

**Showed.** A later `replace_where` ended first, and the batch then doubled its rows. A batch with `on_duplicate = 'replace'` got 1213 instead, and its retry undid a later correction.

**Cause.** A batch was announced to removals only after its wait in the line, and a plain one got its number only then.

**Fix.** An import of files into one table is announced and numbered as it enters the line. A correction that may wait for it gives up its own turn at the node.

**Cost.** One timestamp for each import that waits in line. A later TRUNCATE, DROP or RENAME that passes it there fails it with 1213, as it does a batch. An import with ALSO INTO or FROM TABLE is not announced.

**Test.** `TestALaterRemovalWaitsForABatchInABusyNodesLine` in test/virtual.
