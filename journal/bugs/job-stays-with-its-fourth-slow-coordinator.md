# A job stays with its fourth slow coordinator

**Found by** a model, by reading.

**Showed.** In a unit test. A job that had left three slow coordinators never left another, however long ago that was.

**Cause.** The job may be what slows each down, so its moves have a bound. Nothing ever lowered the count.

**Fix.** The elected meta lowers it, once the job has had one coordinator with one verdict for 15 s. If that is prompt, the count begins again. Otherwise it keeps only the former coordinators that have recovered without the job. So a job comes to rest only if the slowness follows it from node to node.

**Cost.** After three quick moves, the fourth comes 15 s later.

**Test.** `TestAJobIsNotBlamedForItsCoordinatorsOwnFaults`. `TestAJobThatSlowsEachCoordinatorDownComesToRest` keeps the bound.
