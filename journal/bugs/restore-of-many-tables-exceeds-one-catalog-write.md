# A restore of many tables exceeded one catalog write

**Found by:** a tester (a model), part "backup".

**Showed:** With over 8 MiB of definitions, a restore failed at its very end, though its dry run passed.

**Cause:** Its last write stores every definition.

**Fix:** A write that ends a job or drops tables may have 64 MiB, where others have 8. A restore and its dry run work out that size before they read a row.

**Cost:** Beyond 56 MiB, a restore needs [nameplates](restore-refuses-over-56-mib-of-definitions.md).

**Test:** `TestADatabaseOfHugeDefinitionsIsDroppedAndRestored`.
