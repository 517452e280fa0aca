# An earlier batch that skips refuses a DELETE (open)

**Found by** the model test, once, with seed 37.

**Shows.** A batch with `on_duplicate = 'skip'` waits for its tick. A DELETE that is sent 0.4 s later waits for it, and then gets 1213 for a row that "an import that was sent after the statement" has skipped. Nothing is changed.

**Cause.** A line takes in only the batches of earlier revisions of the catalog. If nothing has written to it between the two, the batch counts as later.

**Not fixed.** The line could be `NumberAt` of the write's first timestamp, which orders it exactly among batches. That changes which rows every write spares, and was not tried.
The model now allows this refusal, but only for a batch that may have no record and had not returned.

**Test.** `TestADeleteTakesARowThatAnEarlierBatchIsAboutToSkip`, which is expected to fail.
