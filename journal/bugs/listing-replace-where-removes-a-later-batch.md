# A replace_where that was listing its files removed a later batch

**Found by** a tester (a model). Another showed the same for a large one that reads its files beside an index build.

**Showed.** With no fault, a batch that was sent after a `replace_where` of 30,000 files had been accepted was confirmed, and then removed. With ALSO INTO, a partner's listing was enough.

**Cause.** An import joined the queue with its first claim, and only that claim told the catalog that it removes rows. For the same reason a batch could pass one that had given way to a rewrite.

**Fix.** The job records that it `Replaces`, and the write that accepts it queues it and its partners. Until their first claim these tickets hold up only jobs that write rows, and only where rows are replaced. So a migration still goes first, and the import plans again. A statement that gets its turn in this way moves ahead of the import, which could otherwise claim the table under it.

An import with only `on_duplicate` gets no early place. It shares its table, so a later batch may be published before it even after its claim. The expected-failure test had used one to stand for a `replace_where`, and now uses the latter.

**Cost.** Later loads wait for the listing, and for the read beside a build. A migration that comes after one of those waits too. Two stored fields, so the fix begins with cluster version 6.

**Test.** `TestAReplacementThatIsListingLeavesALaterBatch` in test/corrections. In internal/cluster/catalog/fence: `TestACorrectionHasItsPlaceWhileItListsItsFiles`, `TestATurnThatHasPassedAListingKeepsTheTable` and `TestNoBatchPassesAReplacementThatHasLetGoOfItsRowsForARewrite`.
