# nightly-staging-table-is-refused

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** a staging table with rows from a query was refused from its second night on, if DROP and RENAME or two RENAMEs swapped it in.
- **Cause:** the table that it replaced had had no file under its own name, so the swap looked like the first step of a rebuild.
- **Fix:** a name that was freed since the last load of the moving table counts as a place that it takes. A table that is then created under the staging name starts afresh, and one that is renamed to it does not. To count any freed name would have missed each rebuild that first drops its last archive, which has the same statements.
- **Cost:** the first rebuild of a table is missed if it renames that to a name which was just dropped, and then creates it again. A staging table that first replaced none is still refused, until one RENAME swaps both. Only a record of what each query read could tell these apart.
- **Test:** `TestAStagingTableIsSwappedInByTwoStatements`, `TestARebuildThatFirstDropsItsLastArchiveAsksForItsFiles`.
