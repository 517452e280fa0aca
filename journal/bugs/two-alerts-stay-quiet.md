# Two alerts stay quiet

**Found by** a tester (a model), part "operator".

**Showed** By reading: BulkheadDataDamaged cleared if a dispute's recheck failed, and BulkheadScrubLate never fired for a node whose first pass never ended.

**Cause.** Both took unknown for good.

**Fix.** A failed recheck keeps the disputes. A node with no pass is late from its start.

**Test.** `TestARecheckThatFailsSettlesNoDispute` and `TestAlertsFireOnRecordedSeries`.
