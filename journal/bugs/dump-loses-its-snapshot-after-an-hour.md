# A dump lost its snapshot after an hour

Known bug 55, **found by** a model that read the project's records. It was not run: at the measured rate, one night's rows take longer than that.

**Cause.** Every transaction's pin ended after an hour, so that a forgotten one cannot fill the disks.

**Fix.** For a transaction begun WITH CONSISTENT SNAPSHOT, as dumps are, the hour counts from its last scanned row. Renewing every transaction that
reads was rejected: a program that polls and never commits would keep old versions for ever.

**Cost.** One atomic load for each scanned row. A long dump keeps old versions for as long as it runs.

**Test.** `TestOnlyADumpThatStillScansKeepsItsPin`, on a fake clock. No real dump of over an hour was run.
