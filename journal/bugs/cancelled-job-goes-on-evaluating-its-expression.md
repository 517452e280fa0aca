# A cancelled job went on evaluating its expression

**Found by** a tester (a model), part "access".

**Showed** as a node that was busy for over a minute after KILL QUERY of an ADD CHECK.

**Cause.** Jobs looked at their context only between batches.

**Fix.** Conditions, SET, CHECKs and generated columns look at it before each row. A batch that was cut short is discarded, so that a cancel never passes for a bad row.

**Test.** `TestAConditionStopsInsideABatch`.
