# A report that 0.8.0 had loaded got another sample

**Found by** a tester (a model), who tried to break the fix of sqlcmd's padding.

**Showed** as doubled rows: a file of sqlcmd that had grown since 0.8.0 loaded it passed for new.

**Cause.** The splitter dropped a number's padding before the rows were hashed, so no sample that 0.8.0 had stored matched.

**Fix.** A cell has its padding until it has been sampled, so a row's hash is that of 0.8.0. A second sample for each file was rejected, as more to store and to compare.

**Cost.** A few steps for each padded cell (not timed).

**Test.** `TestAReportKeepsTheSampleThatTheLastReleaseTook`.
