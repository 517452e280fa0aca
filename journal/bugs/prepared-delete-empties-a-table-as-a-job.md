# A prepared DELETE that picks no row emptied its table as a job

**Found by:** a tester (a model).

**Showed:** `DATE(seen) < ?` was given a count of seconds. A SELECT found no row, and a small DELETE got 1292. A large one removed every row.

**Cause:** The planner makes NULL of such a parameter, and warns. A job gets parameters as constants, and the transaction was given up for the job before its warning had become the error.

**Fix:** A statement with parameters is planned before it becomes a job. If that fails, so does the statement. If it only warns, the gateway works out the rows, as for a join.

**Cost:** One more planning for each such job. For a text that is no date a job still gives 1525 where a transaction gives 1292; neither changes a row.

**Test:** `TestAJobReadsParametersAsItsTransactionDoes`.
