# One crash aborts a job that queued through clean restarts

**Found by** a tester (a model).

**Showed** A job waited for its table through four restarts. One crash after its claim aborted it, as if it had ended five coordinators.

**Cause.** 6fd964af counted the lost coordinators of a waiting job, and spared it only if it still waited at the fifth. A clean stop passed over queued jobs.

**Fix.** A job that only waits counts no deaths, and a clean stop acquits all its jobs.

**Test.** `TestOnlyAJobThatKeepsEndingItsCoordinatorsIsAborted`.
