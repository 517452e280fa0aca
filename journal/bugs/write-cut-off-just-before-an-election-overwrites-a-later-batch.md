# A write that is cut off just before an election overwrites a later batch

**Found by** a model, while it built [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** A correction's node was cut off from the metas. A later batch took its number, and the meta was killed 0.3 s after that. The correction then counted as the later one.

**Cause.** A new meta knew when the old one last saved its moments, which is up to a second before its end, and when the recorded jobs came. It presumed that nothing was numbered after that. But a batch under way has no record, and a LOAD DATA that ran as a transaction left no time, even once it was confirmed.

**Fix.** An upload leaves its time. And the presumption is now a write to the catalog, made before the statement gets its place. The write that first records a batch with an older number goes to the same key. If the batch comes first, the statement is in doubt. If the presumption does, a batch that was sent after that statement gets a new number for the time of its arrival.

| Not built | Why |
|---|---|
| Refuse all that have waited for an election | It fails corrections at each one, which `TestNoStatementWaitsLongWhileAZoneIsAwayAndOthersRestart` forbids. |
| Have the other metas remember when they last confirmed the old one | A lone meta that loses power has no witness. |
| Ask the nodes when they last had a timestamp | A zone that is lost with the meta would put every waiting statement in doubt. |

**Cost.** One write at each election, and a few for the statements that have waited. A batch's record reads one more key. A joint import or an upload that needs a new number gets 1213 instead. The times are by different members' clocks, as before. So around an election, a skew widens the 50 ms within which two statements may count in either order.

**Tests.** `TestACorrectionThatIsCutOffJustBeforeAnElectionSparesALaterImport`, `TestABatchUnderWayStaysBehindACorrectionThatWasCutOffUntilAnElection`, and against needless refusals `TestAnElectionRefusesNeitherABatchUnderWayNorACorrectionThatWaitsForIt`.
