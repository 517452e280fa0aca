# Timestamp partitions from delta-rs shifted outside UTC

**Found by** a tester (a model), part "clients", as a lead.

**Showed** as times that were off by the session's offset.

**Cause.** The log has them with no zone, and they were read in the session's, which suits Spark. delta-rs means UTC.

**Fix.** A file's commit names its writer, and the times of delta-rs and Delta Kernel are read in UTC. So are those of expired commits, if all known ones are by such writers. This waits for `upgrade finish`.

**Cost.** For a table with such a partition, all commits that the log has are read.

**Test.** `TestADeltaPartitionsTimestampIsInItsWritersZone`.
