# A file passes for new beside rows from an unrelated table

**Found by** a tester, which was a model, on real processes.

**Showed.** A query copies a staging table's rows into a table that never has its name, and the staged file is then imported there.

**Cause.** Only a table that takes its source's name inherits the files.

**Fix.** Open. The user asks for the rows twice, by two means. If every target inherited, each would be in doubt once a nightly staging table had expired: see [the options](../what-a-query-hands-on.md).
A table that is refilled from one which has collected its rows across a TRUNCATE or a restore is like it. Its statements are those of a staging table that looks a row up in its target, which must not be refused. Doubting both was tried, and `TestAStagingTableMayLookRowsUpInARestoredTarget` failed.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
