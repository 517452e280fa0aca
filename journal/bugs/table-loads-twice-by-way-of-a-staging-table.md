# table-loads-twice-by-way-of-a-staging-table

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A table's rows came twice through a staging table.
- **Cause:** A copy compared only its source's files, and not the tables which that had copied.
- **Fix:** It compares those that were copied whole.
- **Cost:** If such a table has new rows each night, the copy needs `reload`, as a direct one does.
- **Test:** `TestATableDoesNotComeTwiceThroughAStagingTable` in test/sources.
