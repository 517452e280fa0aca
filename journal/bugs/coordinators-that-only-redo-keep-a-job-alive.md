# Coordinators that only redid work kept a job alive

**Found by** reading the code (known bug 29). It was not shown on a cluster.

**Cause.** Redone work counted as progress for every coordinator that had lasted 30 s.

**Fix.** It counts for four in a row that get no further. The catalog keeps the number.

**Cost.** A job that loses a fifth coordinator without getting further is aborted, if the next needs over a minute to pass that point.

**Test.** `TestCoordinatorsThatOnlyRedoWorkDoNotKeepAJobAlive`.
