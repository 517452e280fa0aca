# Deleted rows of an Iceberg table loaded if writers spelt a day differently

**Found by** a tester (a model), part "connectors".

**Showed** as an import that succeeded with the deleted rows.

**Cause.** Deletes were matched to data by the printed form of the decoded partition, and one that matched nothing was dropped.

**Fix.** Partitions match by position and value. A file of deletes whose partition has no data is read, and is an error if it names a live file.

**Cost.** Planning reads the files of deletes that a compaction left in empty partitions.

**Test.** `TestIcebergPartitionsMatchByValue` and `TestIcebergDeletesOfAnEmptyPartitionMayNameNoLiveFile`.
