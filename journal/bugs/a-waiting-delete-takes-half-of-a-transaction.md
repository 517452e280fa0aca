# A waiting DELETE takes half of a transaction

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A DELETE waited for its table. A transaction split a later import's charge of 100 into 60 and a new row of 40. The DELETE spared the first and removed the second.

**Cause:** A removal spares rows by their imports' tickets, and an inserted row has none. Only from its claim does it keep writers off its rows.

**Fix:** A transaction that has changed a row above a queued removal's line is refused at its commit, if it leaves a row that this removal would take. In autocommit it waits instead.

**Not built:** To give the new rows the ticket too. That would not help where the transaction also changes an earlier row.

**Cost:** A look at the node's copy of the queue, for commits of several rows. The metas are asked only if that has such a removal, or is older than the row.

**Left:** [A small DELETE that has no ticket](repeated-delete-takes-half-of-a-transaction.md), which was fixed later.

**Test:** `TestAWaitingDeleteTakesNoHalfOfATransaction`.
