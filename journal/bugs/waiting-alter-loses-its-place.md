# An ALTER was judged on arrival, and could lose its place

Also auto-increment-change-jumps-the-queue, and known bug 54's DROP INDEX. **Found by** a tester (a model), part "jobs".

**Showed.** A waiting `DROP COLUMN` that turned out to need an index build queued again, behind a swap, and dropped the other table's
column. `AUTO_INCREMENT = n` overtook a waiting TRUNCATE. DROP INDEX behind the CREATE INDEX of that name got 1091 at once.

**Cause.** One: the statement was read against the table as it was on arrival. That chose between a catalog write, a job, no queue
at all and an error, and nothing could pass a place from one to another.

**Fix.** An ALTER waits with a ticket of its own, and is read when that is first. The catalog write or the job then takes over the
ticket's place in one step (`fence.Turn`). That also ends the manual's exception for an ALTER of columns and indexes behind a swap.
A valid statement that only adds indexes still waits as a job, so it outlives its client. One that is not supported is refused at once.

Giving the second try its old place was rejected: between the tries the next waiter would get in.

**Cost.** Two more catalog writes for an ALTER. One with a wrong name waits for its turn before it gets its error. One that changes
columns and builds an index becomes a job only at its turn, so until then it ends with its connection.

**Tests.** `TestAnAlterIsReadAtItsTurnAndKeepsItsPlace`, `TestDropIndexWaitsForTheBuildOfThatIndex`, `TestAutoIncrementIsRaisedAtItsTurn`.
