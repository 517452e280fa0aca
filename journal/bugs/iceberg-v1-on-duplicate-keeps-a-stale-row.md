# `on_duplicate` kept a stale row of an Iceberg table of format version 1

**Found by** a tester (a model), part "connectors".

**Showed** as the row of a random commit, where the last was promised.

**Cause.** Such files have no sequence numbers, so they went by their names.

**Fix.** They go by the ancestry of the snapshots that added them. If two of those are no longer known, neither is the order, and `on_duplicate` is refused.

**Test.** `TestIcebergFilesWithNoSequenceNumbersGoByTheirSnapshots`.
