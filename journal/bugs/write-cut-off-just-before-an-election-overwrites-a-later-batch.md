# A write that is cut off just before an election overwrites a later batch

**Found by** a model, while it built [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** A correction's node was cut off from the metas. A later batch took its number, and the meta was killed 0.3 s after that. The correction then counted as the later one.

**Cause.** A new meta knows when the old one last saved its moments, which is up to a second before its end, and when the recorded imports came. A batch under way has no record.

**Fix.** None yet. To refuse all that have waited for an election fails corrections at each one, which `TestNoStatementWaitsLongWhileAZoneIsAwayAndOthersRestart` forbids.

**Test.** `TestACorrectionThatIsCutOffJustBeforeAnElectionSparesABatchUnderWay`, expected to fail.
