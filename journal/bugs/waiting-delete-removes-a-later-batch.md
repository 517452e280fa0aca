# A DELETE that waited for a job's rows removed a later batch

**Found by** a tester (a model), for a DELETE with no WHERE.

**Showed.** With no fault, `DELETE FROM t` waited for a DELETE job. A batch that was sent 2 s later was confirmed, and then removed. Any DELETE or UPDATE that met one of the job's rows did the same, whatever its size.

**Cause.** Such a statement waits by trying its transaction again, so it had no place in the queue. If it then proved too large, its job queued at the end. By reading, a job that was only tried also lost its place when it was turned away.

**Fix.** The statement takes a ticket when it first meets a job's rows, and keeps it until it ends. It does not wait for that ticket's turn, so a write that fits a transaction still passes a waiting migration. Its job takes the place over, and a tried one gives it back.

A statement that names one row by a unique key takes no ticket, or an application's writes would hold up every batch. Like any transaction, it acts on the row that is there when it commits. So does a statement whose node has lost its lease, and with it the ticket.

**Cost.** Later jobs and migrations wait for the statement, which may take `innodb_lock_wait_timeout`. Two catalog writes for a statement that waits, and one for a tried job. One stored field, so the fix begins with cluster version 6.

**Test.** `TestAWriteThatWaitsForAJobLeavesALaterBatch` in test/corrections, and `TestAWriteKeepsOnePlaceThroughItsJobs` in internal/cluster/catalog/fence.
