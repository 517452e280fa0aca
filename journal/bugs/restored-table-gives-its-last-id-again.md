# A restored table gave its last id again

**Found by** a tester (a model), part "operator", from a lead of "backup".

**Showed** as the greatest BIGINT UNSIGNED, generated a second time.

**Cause.** A backup and a rewrite keep the next id, and no number follows the greatest. A dump left the counter out.

**Fix.** That number stands for a counter that is used up.

**Cost.** A table that starts at that number cannot generate it.

**Test.** `TestACounterThatIsUsedUpStaysSo`.
