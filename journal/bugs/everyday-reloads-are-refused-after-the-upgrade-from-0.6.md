# everyday-reloads-are-refused-after-the-upgrade-from-0.6

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** With a VARCHAR key, a deleted night and a standing `on_duplicate` import were refused after the upgrade, and so was a label of sent files. No release has it.
- **Cause:** Readings and fingerprints had gained parts that those of 0.6.0 lack.
- **Fix:** A job works out 0.6.0's Reading too, and takes it for its own if no migration can have changed the keys, or under `reload`. Until cluster version 6 it records that one. An old label attaches if the history has the bytes that were sent.
- **Cost:** A migrated table with such a key needs `reload` once. What 0.6.0's LOAD DATA loaded from a folder is still refused, since that release did not record which folder.
- **Test:** `TestAReadingOfTheLastReleaseStillCounts` in test/sources.
