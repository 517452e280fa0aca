# An UPDATE reads each generated unique key alone

**Found by** a checker (a model), with seed 117 of `test/promises` on 96 shards.

**Showed.** An UPDATE of 150,000 rows had no answer after 130 s, while a migration added a unique index on a generated column.

**Cause.** It had been put down to a job that started over after each migration. But the logs had no such job, and stacks showed one transaction that made a round trip for each row. An UPDATE reads its new unique keys ahead in batches, and left generated columns and ON UPDATE out of those.

**Fix.** It works those out for the batch too.

**Cost.** They are worked out twice.

**Test.** `TestAnUpdateReadsItsDerivedUniqueKeysAtOnce`.
