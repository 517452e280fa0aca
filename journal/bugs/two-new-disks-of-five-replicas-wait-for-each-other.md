# Two new disks of five replicas waited for each other

**Found by:** a tester (a model), part "core".

**Showed:** Copying 1,000 rows took 366 s.

**Cause:** Before each copy the leader compared the other voters, among them the other empty one.

**Fix:** Before a voter's copy, the voters that await their own are left out, and a copy that a majority needs waits for no comparison. A first try also left out voters that had not yet answered the leader, and failed `TestAWrongReplicaIsNotMoved`.

**Cost:** None.

**Test:** `TestAReplicaThatAwaitsItsCopyIsNotComparedWith`.
