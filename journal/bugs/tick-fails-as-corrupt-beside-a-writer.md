# A tick fails as corrupt beside a writer

**Found by** a tester (a model), in the logs of batches and transactions that wanted the same keys.

**Showed.** Six ticks of about 230 failed with the cause `corrupt`, and all their batches became jobs. No row was wrong.

**Cause.** A write changed a unique value of a row that a correction had read. The row's shard named the correction as out of date. But the unique entry lies on another shard, which saw that it had changed and had no row to name. Its error won.

**Fix.** That shard names the batches that remove entries from it as suspects. They are routed again only if no shard names a row.

**Cost.** None.

**Test.** `TestAWriteToACorrectedRowCostsTheOtherBatchesOfItsTickNoJob`.
