# Small writes starved a long UPDATE

**Found by** testers (models), as a lead about DELETE, which now becomes a job when it keeps losing.

**Showed.** An UPDATE of rows that others keep writing loses every try, and gets 1213 after `innodb_lock_wait_timeout`. Nothing is changed.

**Cause.** The later commit loses, and a statement holds no row until it commits.

**Fix.** A write that starves sends the hashes of its rows to the elected meta, which every commit asks for its timestamp anyway. For one try, that refuses the small commits of those rows. Of two reservations the older wins. Readers never wait, and a lost reservation costs only a try. Four earlier designs were dropped:

| Design | Why not |
|---|---|
| Have small writes wait in the retry queues | Those are per node, and only a statement that has lost enters one. The small writes win. |
| Evaluate only the changed rows again | A row is open to rivals until its prewrite, and those of a large commit take longer than a hot row stays unchanged. It is also wrong for LIMIT, joins and subqueries. |
| Lock the contested rows before the statement runs | Readers wait for a lock, so they would wait for the whole statement. A lock that lets them pass is a new record in the shards' logs. |
| Claim the table, as a starved DELETE does | A claim belongs to a job, and the workers cannot run a join, a subquery or a LIMIT. |

**Cost.** Open transactions that write a reserved row get 1213. A statement may run once more after `innodb_lock_wait_timeout`. It can still lose to large writes, or if it picks other rows in each try, and a job from a query reserves nothing. That was built too, and let an UPDATE of 160,000 busy rows through. It was taken back, since the manual promises that no writer waits for such a job before it stages. The fix waits for cluster version 6.

**Test.** `TestSmallWritesDoNotStarveAnUpdate` in test/sql, and `TestAWriteReservesItsRowsBeforeItGivesUp` in test/corrections, with the mutation `no-reserved-rows`.
