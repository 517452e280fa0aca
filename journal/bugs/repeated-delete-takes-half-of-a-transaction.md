# A DELETE that runs again takes half of a transaction

**Found by** a model, which read [the fix for a waiting DELETE](a-waiting-delete-takes-half-of-a-transaction.md).

**Showed.** A small DELETE lost its first try. Meanwhile a transaction split a later import's row in two. The second try spared the import's row, and removed the new one.

**Cause.** The transaction looks for removals in the queue, and a small one has no ticket.

**Fix.** A commit that writes several rows of a table, and changes an imported one, tells the meta that row's ticket and the hashes of the rows that it leaves. A write that has passed over a later row asks about its own rows, and gets 1213 if one has a ticket above its line. After an election it gets that if one was written since its first snapshot. A job that was held up asks about the whole table.

**Not built.** To spare the new row too: the transaction may also have changed an earlier row, so no order would explain that.

**Cost.** Up to 129 more hashes in such a commit's request for its timestamp, 2 MiB on the meta, and one call for a write that runs again and may have hidden a row.

**Test.** `TestASmallDeleteThatRunsAgainTakesNoHalfOfATransaction`, `TestADeleteOnAPausedNodeTakesNoHalfOfATransaction`.
