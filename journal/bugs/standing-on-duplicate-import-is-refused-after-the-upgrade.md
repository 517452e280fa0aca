# standing-on-duplicate-import-is-refused-after-the-upgrade

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A nightly `on_duplicate` import of a whole folder failed for good after the upgrade from 0.5.0.
- **Cause:** Old marks have no Reading, so nothing proved that their files give the same keys.
- **Fix:** Where the records prove nothing, the table is asked. A file passes if it has every one of the file's primary keys.
- **Cost:** The coordinator reads such files once more.
- **Test:** `oldFilesMayStayInAStandingImport` in test/upgrade.
