# A drained node loads batches

**Found by** a tester (a model), by reading.

**Showed.** A drained node stayed a table's loader. Switching it off, as `drain` allows, failed the tick under way, whose batches went to another.

**Cause.** Loaders, relays and the ledger's clerks were chosen among all prompt nodes.

**Fix.** None is a node that is being drained. A gateway that finds no other still loads its own batches.

**Cost.** A node can no longer be drained to serve only as a loader.

**Test.** `TestADrainedNodeLoadsNoBatches`.
