# A full backup started no chain beside an incremental one

**Found by:** a tester (a model), part "backup".

**Showed:** Later backups went on from the old chain.

**Cause:** `KeepBase` kept the later snapshot, which was the incremental backup's.

**Fix:** A full backup always becomes the base. An incremental one replaces only the base that it follows.

**Cost:** None.

**Test:** `TestAFullBackupBeginsAChainThoughAnIncrementalOneOvertakesIt`.
