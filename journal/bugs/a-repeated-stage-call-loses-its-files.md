# A repeated call to stage lost its files

**Found by** a tester (a model), part "flaky".

**Showed** at seed 27 of `TestFaultsThatOnceBrokeAPromise`, as a shard that was built again.

**Cause.** The first copy of the call took the files, so the second failed.

**Fix.** A repeated call gets the outcome of the first. That seed can still be late on a starved machine, for which no cause has been found but the wait for other jobs.

**Test.** `TestARepeatedStageGetsTheFirstOutcome`.
