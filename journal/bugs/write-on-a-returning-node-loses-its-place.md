# A write on a node that has just come back loses its place

**Found by** CI, in `TestAWriteWhoseLineComesLateTakesNoRowOfTheMeantime`, on `601ac986`.

**Showed.** After a cut or a pause of 10 s, a waiting DELETE got 1297 and changed nothing, where it should succeed.

**Cause.** Its ticket was written a few milliseconds before its node's lease was renewed, and the meta drops the tickets of lapsed leases. Migrations wait for the renewal, and writes did not.

**Fix.** The write that joins the queue reads the node's record, and first waits for the renewal if the lease has lapsed. Two checks before that write both failed, probably because a cut can come between check and write.

**Cost.** One more key is read in each such write.

**Test.** `TestAWriteOnANodeThatIsJustBackJoinsTheQueueOnlyWithALease` keeps the renewal from the meta until the write waits for it. The test that found the bug failed 4 of 768 runs without the fix, and none of 1,536 with it.
