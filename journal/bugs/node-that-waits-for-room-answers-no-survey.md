# A node that waited for room answered no survey

**Found by** a developer (a model), in the stacks of a fault trial with a full disk.

**Showed.** `answerSurvey` hung in `MissingLoads`. A peer that has restarted asks that before it rejoins its shards.

**Cause.** It read the shard's header under the lock that a write holds while the store stalls.

**Fix.** It reads the copy of the header that needs no lock. The entry that waits is still among the unapplied ones, which are read first.

**Cost.** None.

**Test.** `TestMissingLoadsAreToldWhileAWriteWaitsForTheDisk` in internal/storage/shard.
