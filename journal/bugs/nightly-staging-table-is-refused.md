# nightly-staging-table-is-refused

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** a staging table with rows from a query was refused from its second night on, if DROP and RENAME or two RENAMEs swapped it in.
- **Cause:** the table that it replaced had had no file under its own name, so the swap looked like the first step of a rebuild.
- **Fix:** a first one guessed better from the names, and still refused a staging table that first replaced none. Now [a table notes what its queries have read](../what-a-query-hands-on.md), and rows from a table without files raise no doubt.
- **Cost:** one write to the catalog for the first query from a table with files.
- **Test:** `TestAStagingTableIsSwappedInByTwoStatements`, `TestAStagingTableThatFirstReplacedNoneIsUsedAgain`, `TestARebuildThatFirstDropsItsLastArchiveAsksForItsFiles`.
