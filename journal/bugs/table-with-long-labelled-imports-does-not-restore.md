# A table with long labelled imports did not restore

**Found by:** a tester (a model), part "backup".

**Showed:** RESTORE failed with `request is too large`.

**Cause:** Labels were stored 256 to a write, whatever their size.

**Fix:** The reader groups them by size, so the backups of 0.6.0 restore too.

**Cost:** None.

**Test:** `TestLabelsComeBackInGroupsThatTheCatalogTakes`.
