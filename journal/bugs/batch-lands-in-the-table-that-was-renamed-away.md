# A batch landed in the table that was renamed away

**Found by** a tester (a model). Another model found the second symptom by reading.

**Showed.** A batch was sent for `live` behind `RENAME TABLE live TO old, fresh TO live`. It succeeded with its rows in `old`, if somebody sent a batch for `old` meanwhile. And after a staging table was swapped in, no batch of a steady feed got a tick again.

**Cause.** A loader's line was found by the table's id, and kept the name of its first batch. The tick had its own copy of a claim's checks, which overwrote each batch's name with that one.

**Fix.** A tick is opened by id, and a line has no name. The write that publishes a batch asks `judgeClaim`, as a job's claim does, under the batch's own name.

**Cost.** A tick decodes its table once more for each batch, when it boards and when it is published.

**Test.** `TestABatchGoesByItsOwnNameBesideThoseOfItsFormerTable` and `TestBatchesGetTicksRightAfterASwap` in test/virtual, and `TestATickCannotPublishAMemberThatItHasLost` in internal/cluster/catalog/fence.
