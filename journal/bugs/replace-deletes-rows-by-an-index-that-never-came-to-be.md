# REPLACE deleted rows by an index that never came to be

**Found by** a tester (a model), part "writes".

**Showed.** During a build that then failed, REPLACE deleted, an upsert overwrote and IGNORE dropped confirmed rows, because of values
that were equal in the unfinished index.

**Cause.** `table.Writer` checked write-only indexes like published ones, and its callers acted on the `Duplicate`.

**Fix.** The writer checks unfinished indexes last, and a value that is taken there is a conflict (1213). An autocommit statement is
retried, and gets its usual meaning once the build has ended either way. A plain INSERT gets 1213 too, since 1062 may turn out false.

**Cost.** Such a statement waits for the build, for up to `innodb_lock_wait_timeout`.

**Tests.** `TestUnfinishedIndexDecidesNoWrite`. The simulation fails any schedule in which an unfinished index calls a row a duplicate.
