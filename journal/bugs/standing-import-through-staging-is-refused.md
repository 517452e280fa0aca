# standing-import-through-staging-is-refused

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A standing `on_duplicate` copy from a staging table with no key failed from its second night. No release has it.
- **Cause:** A load into such a table had no Reading.
- **Fix:** It has one of all columns, which counts while the table has had nothing but files.
- **Cost:** If statements write to that table, the copy needs `reload`.
- **Test:** `TestAStandingImportGoesThroughAStagingTableWithNoKey` in test/sources.
