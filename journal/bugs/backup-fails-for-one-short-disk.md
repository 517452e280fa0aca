# A backup fails for one short disk

**Found by** a tester (a model).

**Showed** Every BACKUP through a node with under a tenth of its disk free got 1021, though the other nodes and the destination had room.

**Cause.** The fix that keeps backups out of the disks' reserve also covered the coordinator's small records, which no other node can write for it.

**Fix.** The coordinator keeps up to 8 MiB of each record in memory. A longer one, such as the history of some hundred thousand files, still needs room on its disk.

**Test.** `TestABackupGoesOnBesideOneShortDisk` and `TestASpoolJoinsItsMemoryAndItsFile`.
