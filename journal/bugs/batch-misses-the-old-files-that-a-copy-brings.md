# A batch missed the old files that a copy brought

**Found by** a model that read the code.

**Showed.** A batch waited for its tick while a copy brought rows that 0.7.0 had loaded from the same bytes. Both were stored.

**Cause.** The batch had found no old digests in the ledger, and so sought none. With no record, it was no rival of the copy's.

**Fix.** A tick reads the ledger's state beside its entries, and sends such a batch away to be a job (858d3dc2).

**Cost.** One more read of one shard for each of a tick's transactions, off its critical path.

**Test.** `TestABatchMeetsTheOldFilesThatACopyBringsWhileItWaits`.
