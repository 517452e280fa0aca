# table-that-takes-a-name-forgets-its-files

- **Found by** a tester, which is a model, in three ways.
- **Showed:** `skip_loaded` brought an expired night back if a table was renamed away before its copy was made, or once a swapped table had copied one row from the old one. After INSERT … SELECT and RENAME it doubled every night.
- **Cause:** inherited files counted only while a list of sources, which forgets, said that a RENAME had swapped the two. A query left no record at all.
- **Fix:** RENAME leaves a vacancy for the name, and the table that fills it keeps its predecessor for good. Rows from a query [bring their source's files](../what-a-query-hands-on.md). See [the decision](../files-and-names.md).
- **Cost:** a rebuilt table takes no old file until one `mark_loaded`. A name that is never used again keeps a small key in the catalog until its database is dropped.
- **Test:** `TestACopyUnderItsSourcesNameKeepsItsFiles`, `TestATableThatAQueryRebuiltRefusesItsOldFilesAndNoOthers`, `TestARestoredTableInItsOriginalsPlaceAsksOnlyAboutLaterQueries`, and against needless refusals `TestNightlySwapsAreNotRefused`.
