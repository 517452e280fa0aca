# A long chain did not restore after a generated column was added

**Found by:** a tester (a model), part "backup".

**Showed:** RESTORE failed on a row's old value, which had been mended before the migration.

**Cause:** The first passes of a merge worked out new columns for rows that a later backup replaces.

**Fix:** Only the last pass works them out. The change is in the reader, so the chains of 0.6.0 restore too.

**Cost:** None.

**Test:** `TestALongChainRestoresRowsThatWereMendedForAGeneratedColumn`, `TestTheChainsThatAnEarlierReleaseCouldNotReadRestore` and `TestLongChainsOfAClusterOutlastMigrationsAndLostFiles`.
