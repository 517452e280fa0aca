# A job that ran again changed an imported row that had been rewritten

- **Found by:** a developer (a model), by reading.
- **Showed:** A DELETE's job lost, a row was imported and then updated, and the DELETE's next try removed it.
- **Cause:** The check for imported rows looked only at each row's newest version.
- **Fix:** The shards look at every version since the first claim. The row must have been there then, and only transactions may have updated it. A row that was added since counts as imported, because an UPDATE can give an imported row another key.
- **Cost:** After a lost job and an import, the statement also gets 1213 for a row that an INSERT has added. A node of 0.6.0 takes any change to the row for an import.
- **Test:** `TestAStatementThatRunsAgainSparesAnImportedRowThatWasRewritten` in test/corrections/overtaken_test.go, with the mutations `no-sparing-of-loads` and `no-search-for-loaded-versions`.
