# A dump failed on a dropped table after an election

**Found by** a tester (a model), part "leads". Script: `dump-fails-on-a-dropped-table-after-an-election`.

**Showed.** SHOW CREATE TABLE gave 1213 for a table that was dropped since the snapshot.

**Cause.** It asked the new meta for the table's next id, whose counter was gone.

**Fix.** With no counter, it shows none (`7fd5fc6`).

**Test.** `TestSnapshotShowsADroppedTableAfterAnElection` in test/transactions.
