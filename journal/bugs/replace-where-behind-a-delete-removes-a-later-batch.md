# A replace_where behind a DELETE removed a later batch

**Found by** a tester (a model), who reviewed the fix for a second DELETE.

**Showed** With no fault, a batch passed a queued `replace_where`, which then removed its rows.

**Cause.** Batches pass a waiter while a sharer from before it still runs. A DELETE counted as one, though the manual allows this only behind an import.

**Fix.** No batch passes a waiter that removes rows. The first fix, 1822c960, only stopped counting a DELETE or an UPDATE, and the tester showed the same loss behind a night.

**Cost.** Batches wait behind such a waiter, for a whole night if that does.

**Test.** `TestBatchesDoNotPassACorrectionThatWaitsForADelete`.
