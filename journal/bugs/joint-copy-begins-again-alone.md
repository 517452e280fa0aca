# One of two joint copies could begin again alone

**Found by:** a tester (a model), by reading. No script shows it.

**Showed:** In the catalog's rules, a restarted partner copied its source at a later moment than the others.

**Cause:** `Restart` gave only that job a new version.

**Fix:** All the partners free their tables and claim them again.

**Cost:** They all copy again.

**Test:** `TestCopiesThatGoTogetherBeginAgainTogether`.
