# A removal passes the batch of a silent node

**Found by** a model, as what is left of [a batch that was billed twice](batch-that-a-correction-passes-is-billed-twice.md).

**Showed.** A batch's node was paused, and a later `replace_where` went ahead. The batch got 1213 and changed nothing. Sent again, it added its rows to the night that had replaced it.

**Which promise.** Each statement has an outcome that the promises allow. During a fault a statement may say to try again, and the second sending is a later import, which wins. What breaks is that `replace_where` waits for earlier imports: it cannot wait for ever, or one lost node would stop the job, against promise 4.

**What no server can mend.** A client that gives up on the silent node and sends the batch to another gets the same double rows, with no 1213. Nothing tells that sending from a new batch that is wanted.

**What could be mended.** A client that waits could get a success, with only the rows that the removal would have left. A model weighed this by reading, and did not build it.

- The batch must wait until the removal has ended, since that may fail. It then needs the conditions of all that have passed it, which are kept only as long as the past.
- An UNDO of the removal would have to bring back rows that were never stored, or be refused. That log has bounds for keys beyond 64 KiB.
- A correction would have to delete the stored rows whose replacements it leaves out, and an UPDATE or an UNDO has no condition to leave rows out by.

Each of those can lose a confirmed row, where the refusal loses none. An error that programs do not retry would break the promise to succeed or say to try again, and fail batches of other nights.

**Test.** `TestABatchKeepsItsPlaceWhileItsNodeIsSilent` is expected to fail.
