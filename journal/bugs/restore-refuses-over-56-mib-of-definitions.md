# A restore refuses over 56 MiB of definitions

**Found by:** a developer (a model), as what is left of restore-of-many-tables-exceeds-one-catalog-write.

**Showed:** Such a database backs up, and restores only a table at a time.

**Cause:** One write gives all restored tables their names, and stores their definitions.

**Fix:** Open. See [the design](../backups-that-restore.md).

**Cost:** None.

**Test:** `TestADatabaseRestoresWhateverItsDefinitionsTake`, an expected failure.
