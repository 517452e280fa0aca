# A database of many columns could not be dropped

**Found by:** a tester (a model), part "caveats".

**Showed:** DROP DATABASE failed with `request is too large`.

**Cause:** It logs every definition for UNDROP in one write.

**Fix:** A write that ends a job or drops tables may have 64 MiB, where others have 8. The error beyond that names the limit and the way out.

**Cost:** A meta takes larger requests.

**Test:** `TestADatabaseOfHugeDefinitionsIsDroppedAndRestored`.
