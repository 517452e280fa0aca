# A failed job showed stored values

**Found by** a tester (a model).

**Showed.** The error of a failed index build or copy quoted a stored value to any account with PROCESS, and at `/status.json`. So did a copy's bad rows,
a condition that failed on a stored row, and a file's key that the table already had. A coordinator that lost its job logged its last error whole.

**Cause.** Only the duplicates in SHOW IMPORT ERRORS were checked against SELECT, and only on the job's own table.

**Fix.** `account.Caller.RedactJob` and `RedactRow` decide when a job is shown. The first plan was to store each message with and without its value.
That would have left the records of earlier releases open, and each new message would have had to opt in. Errors about damaged or unsorted keys no longer print them.

**Cost.** Without SELECT, every `bad_input`, `duplicate` and `internal` error of an index build, copy or DELETE job is withheld, also one that quotes nothing.

**Tests.** `TestFailedJobsShowStoredValuesOnlyWithSelect` and `TestPageShowsNoStoredValue`.
