# A swap or a TRUNCATE beside a feed is refused

**Found by** a model, which tested [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** With no fault, on a node whose core was busy with reads, 7 of 25 swaps by RENAME beside steady batches got 1297. So did 17 of 25 TRUNCATEs beside LOAD DATA. None took over 0.15 s.

**Cause.** From 50 ms on, such a statement was refused if a later import had begun.

**Fix, for RENAME.** It removes no row, and sending it again moves the same rows. So it now follows that import, if it had its timestamp within 0.25 s and has its ticket within a second.

**Cost.** A batch that was sent in that time can go with the old table. Before `02ed544a` that held for any delay of under a second.

**Still open** for TRUNCATE and DROP, which would remove the later rows. That is worse than a refusal. A TRUNCATE would have to spare rows as a DELETE does, but it makes a new table. Both cases would be rarer if the meta gave the ticket in the statement's first call.

**Test.** `TestASwapThatIsALittleLateIsNotRefused`, `TestASwapThatStallsForLongerTakesNoLaterBatch`, and `TestOppositeOrdersAllEndAndReadersSeeEachWhole`, which again sends its RENAME only once. Expected to fail: `TestATruncateThatIsALittleLateIsNotRefused`, `TestASwapThatIsALittleLateLeavesALaterBatchToTheNewTable`.
