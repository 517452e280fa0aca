# A backup's time grows with the square of its tables

**Found by** a developer (a model).

**Showed** 75, 150 and 300 wide tables took 2.2, 8.8 and 34 s.

**Cause.** Each table's ledger was read in a transaction that fetched all tables' definitions. The first guess was the listing of the backup's folder after each table, which is also square, but small.

**Fix.** Those transactions share the snapshot's definitions. The folder is listed only for a table that has a good share of it, and the progress is a running sum. The same tables take 0.9, 1.8 and 2.7 s.

**Cost.** Later small tables have their files opened instead of listed.

**Test.** `TestABackupsTrafficGrowsNoFasterThanItsTables`.
