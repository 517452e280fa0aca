# A replace_where behind a DELETE removed a later batch

**Found by** a tester (a model), who reviewed the fix for a second DELETE.

**Showed** With no fault, a batch passed a queued `replace_where`, which then removed its rows.

**Cause.** Batches pass a waiter while a sharer from before it still runs. A DELETE counted as one, though the manual allows this only behind an import.

**Fix.** For any waiter that removes rows, a DELETE or an UPDATE no longer counts.

**Cost.** Batches wait behind such a waiter.

**Test.** `TestBatchesDoNotPassACorrectionThatWaitsForADelete`.
