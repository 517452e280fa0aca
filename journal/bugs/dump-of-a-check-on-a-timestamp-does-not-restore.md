# A dump of rows under a CHECK on a TIMESTAMP may not restore (partly open)

**Found by** a tester (a model), part "operator".

**Showed.** A row that passed `CHECK (at >= '2027-01-01')` at +02:00 gets 3819 in the restore, which runs in UTC. So did a row under `LENGTH(a) = 19` once `a` was widened.

**Cause.** A CHECK is judged in the writer's zone, as in MySQL 8.4, where the same two INSERTs give the same answers. MODIFY judges no rows.

**Fix.** MODIFY refuses to add digits to a column that a CHECK reads as text. The zone is open: judging in UTC would refuse writes that work, here and in MySQL,
and accept ones that MySQL refuses. Such a CHECK is safe on a DATETIME, or with an offset in its constant.

**Cost.** That MODIFY gets 1235.

**Test.** `TestWideningCannotBreakACheck`, and `TestRowUnderACheckOnATimestampCanBeRestored`, which is expected to fail.
