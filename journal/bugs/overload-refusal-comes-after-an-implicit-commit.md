# A refusal for overload came after an implicit commit

**Found by** a tester (a model).

**Showed.** An IMPORT committed the open transaction, and then got the 1297 that says that nothing has happened. By reading, so did a LOAD DATA after its upload, and an import after it had used up the files that were sent for it.

**Cause.** A full loader's refusal took no notice of the statement's standing at the gateway.

**Fix.** An implicit commit and an upload mark the statement's turn as begun, and only a new one is refused. A begun batch waits for room, and after 30 s becomes a job. LOAD DATA is refused before its upload, if its node knows the loader to be full.

**Cost.** Under overload such batches wait longer, and may add jobs.

**Test.** `TestOnlyAnImportThatHasDoneNothingIsRefusedForOverload` in test/virtual.
