# A date in a JSON column is a string

**Found by** a tester (a model). **Open:** its fix was undone.

**Shows.** JSON_TYPE gives STRING where MySQL gives DATE, and the value compares and sorts as a string. That is what MySQL gives after a dump and restore.

**Cause.** A document has no scalar for a date or time, and a column stores text.

**Tried.** `a8cb394a` gave documents such a scalar, and stored it as a string whose first character is escaped. Three testers, all models, then found what that broke:

- An old CHECK refused its stored rows. `c2dd48db` mended that.
- An old generated column stored another value for the same INSERT, and its unique index took a duplicate.
- During an upgrade one query mixed both meanings, and a DELETE took a sound row.
- An export and its import both succeeded, but gave other documents. So did a dump, whose rows then broke their own CHECK.
- `j->'$.on' = '2027-01-05'` turned false, in programs that had worked.

The second and third could be mended. The fourth cannot: CSV, JSON Lines and Parquet have no place for the type, so an everyday export would have to be refused. Those lose rows, and the bug only differs from MySQL. So both commits were reverted.

**Tests.** `TestDateInAJSONColumnKeepsItsType`, which is expected to fail, and `TestADateInJSONMeansTheSameAfterAnUpgradeAndAnExport`.
