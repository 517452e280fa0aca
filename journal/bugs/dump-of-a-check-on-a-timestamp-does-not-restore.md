# A dump of rows under a CHECK on a TIMESTAMP may not restore

**Found by** a tester (a model), part "operator".

**Showed.** A row that passed `CHECK (at >= '2027-01-01')` at +02:00 gets 3819 in the restore, which runs in UTC. So did a row under `LENGTH(a) = 19` once `a` was widened.

**Cause.** A CHECK is judged in the writer's zone, as in MySQL 8.4, where the same two INSERTs give the same answers. A dump does not have that zone. MODIFY judges no rows.

**Fix.** MODIFY refuses to add digits to a column that a CHECK reads as text. In [a restore](../restoring.md), a CHECK that reads a TIMESTAMP only warns.
Judging all writes in UTC would refuse ones that work, here and in MySQL. Trying every offset would still refuse two times that lie across a change of the clocks.

**Cost.** That MODIFY gets 1235. A row that someone added to a dump by hand could break such a CHECK, which was [another bug](dump-stores-a-row-that-breaks-a-check-in-every-zone.md).

**Test.** `TestWideningCannotBreakACheck`, and `TestRowUnderACheckOnATimestampCanBeRestored`, which now sends a dump's first lines and its INSERT.
