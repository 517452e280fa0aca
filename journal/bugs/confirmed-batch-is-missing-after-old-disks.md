# A confirmed batch is missing after its disks are set back

**Found by** a tester (a model). Script: `confirmed-batch-is-missing-without-an-error-after-its-disks-are-set-back`.

**Showed.** Eight imports of one row were confirmed. All nodes then lost power and started on copies from before. Most of the rows were missing with no error, and their keys could be inserted again.

**Cause.** A statement tells most metas where it lies in its shards' logs. A load relied on the catalog's record of the table's last load, which the next one deletes, also for the shards that it lacks.
The tester blamed ticks, but every job did the same.

**Fix.** The replica that checks a prepared load reports how far it has applied. The loader or coordinator announces those places to the metas before it publishes, as a statement does.

**Options.** Each node could announce its own prepares, which needs no new field. That is a call from every node to most metas for every tick and job, and the test of a fleet's night allows a meta four packets a node in all.
Keeping a record for each shard in the catalog would take up to one key a shard, which every tick must read.

**What failed.** At first a job aborted if that round did, after 15 s without most metas. Seed 32 of the fault suite caught it. A job now waits for them.

**Cost.** One round to the metas for each tick or job, with a position for each shard. A tick makes it beside its ledger's commit, and a corrected batch still takes as many round trips.

**Test.** `TestTheLastLoadsBeforeAPowerCutAreMissed`.
