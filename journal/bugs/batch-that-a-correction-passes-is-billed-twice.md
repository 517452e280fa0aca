# A batch that a later correction passed was billed twice after its retry

**Found by** testers (models).

**Showed.** A `replace_where` passed an earlier batch, which got 1213. Its program sent it again, and the night then had its rows twice. A batch also got 1213 for another client's plain SEND, and after 32 removals from any tables.

**Cause.** The queue lacks a batch that has no record. So the catalog listed the last 32 tickets that might become removals, and refused every batch that one of them was later than.

**Fix.** A removal asks the nodes for earlier batches, and waits for them. It leaves a receipt under its table's name only when it begins, and only that refuses a batch. See [the entry](../removals-ask-the-gateways.md).

**Cost.** One round of calls to all nodes for each DELETE, UPDATE or UNDO job, `replace_where` and `on_duplicate = 'update'`. It waits for a silent node until that loses its lease, or for 10 s. That node's batches then still get 1213.

**Test.** `TestALaterRemovalWaitsForABatchThatHasNoRecord`, `TestABatchOutlastsManyRemovalsFromAnotherTable` and `TestABatchOutlastsAnUploadThatRemovesNothing` in test/virtual, and overtaken_test.go in internal/cluster/catalog/fence. The model test no longer excuses the refusal without a fault.
