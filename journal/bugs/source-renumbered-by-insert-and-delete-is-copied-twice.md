# A source that INSERT and DELETE renumbered is copied twice

**Found by** a tester, a model, in the part review.

**Showed** After `INSERT INTO s SELECT id + 10 … FROM s` and a DELETE of the first rows, a second copy stored each row under both keys.

**Cause** Only an UPDATE told the history of new keys, unless the table generated them.

**Fix** An INSERT or a copy whose values come from its own table counts as a change of every column. Rows that come back from another table under keys of their own cannot be told from new ones.

**Cost** The next copy needs `reload`.

**Test** `TestOnlyARenumberingSinceTheLastCopyStopsTheNext`.

**Open** by way of another table: `TestASourceThatWasRenumberedByWayOfAnotherTableIsNotCopiedTwice`. To count every INSERT … SELECT would stop each staging table that a query fills.
