# A nightly upsert from a cleaned staging table is refused

**Found by** a tester (a model).

**Showed** From the second night on, a copy under `on_duplicate` gets 1105 if its source has no key and was ever updated, or if its source's keys were updated before the first copy. So does one from a staging table with its own AUTO_INCREMENT key that is emptied by DELETE. 0.6.0 took all three.

**Cause.** The [fix of renumbered sources](copy-loads-twice-after-its-source-is-renumbered.md) counts a note of any time and any column.

**Fix.** Open. That fix stays, since the doubled rows were worse than a refusal that names `reload`. The note needs its columns and its time.

**Test.** `TestANightlyUpsertFromACleanedStagingTableNeedsNoOption`, an expected failure.
