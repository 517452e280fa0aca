# Backups succeeded on a chain that had lost a file

**Found by:** a tester (a model), part "caveats".

**Showed:** After a file of the full backup was deleted or cut short, incremental backups succeeded, and none restored.

**Cause:** A backup looked only for two manifests of its chain.

**Fix:** It lists each folder of the chain with its sizes, and is a full backup if a file differs from its record. `Chain.Checked` keeps a sum of each listing, so that the records are read once.

**Cost:** One listing for each backup of the chain.

**Test:** `TestABackupIsFullOnceItsChainHasLostAnyFile`.
