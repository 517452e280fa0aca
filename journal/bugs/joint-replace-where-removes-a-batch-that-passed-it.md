# A replace_where or an UNDO of two tables removed a batch that had passed it

**Found by** a tester (a model), with the script of this name and batch-passes-the-waiting-undo-of-two-tables.

**Showed.** While the statement waited for a night in one table, a batch into the other was confirmed, and then removed. Before an UNDO, a batch skipped rows or files that the UNDO then removed.

**Cause.** [The fix for an idle table](import-of-two-tables-holds-up-batches-of-an-idle-one.md) let batches pass any job that waits for another table.

**Fix.** They pass no `replace_where` and no UNDO.

**Cost.** Batches into such a table wait for the other table's night.

**Test.** `TestNoBatchPassesTheReplacementOfAJointLoad` and `TestNoBatchPassesAJointUndoThatWaitsElsewhere` in internal/cluster/catalog/fence.
