# A DELETE from a query removed the correction that had waited for it

- **Found by:** a tester (a model), part "core".
- **Showed:** The job lost to a write of one row. The import that waited for it succeeded, and the statement then ran again and removed the imported rows. An UPDATE overwrote them.
- **Cause:** A job that fails frees its table, and its statement began anew with no memory of its place. Only the workers' DELETE was kept from that.
- **Fix:** The error of any DELETE's or UPDATE's job tells if loads have gone on beside it, and since when. Such a statement runs again only as a job from a query, which gives 1213 if a row that it changes was last written by one of those loads. Never running again would have failed the DELETE of duplicates beside any batch.
- **Cost:** That 1213, and a lookup of each changed row in such a try. It missed [an imported row that a transaction had written since](job-that-runs-again-changes-a-rewritten-import.md).
- **Test:** `TestAStatementThatRunsAgainSparesTheRowsImportedBesideItsJob` in test/corrections/overtaken_test.go.
