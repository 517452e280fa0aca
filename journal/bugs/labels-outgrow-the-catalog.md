# Labels outgrow the catalog

**Found by** a tester (a model), by calculation and a unit test.

**Showed** At 50,000 labelled batches a day, the sweep's write passed its limit on day 130, and the catalog was full by day 320. Many tables could each keep 110,000 records of 870 bytes.

**Cause.** The catalog kept every label for as long as its table, and each table had its own bound.

**Fix.** A node moves archived labels into the table's ledger, which every import already asks, once their jobs cannot be undone. The labels that attach share an eighth of the quota. The sweep reads pages, and sizes its writes. See [the catalog with age](../the-catalog-with-age.md).

**Cost.** Beyond about a million labels in all, the largest tables keep fewer than 110,000 that attach. A moved label fails its job, where an archived one made none. It now has the shards' replicas and not the metas', so an accepted loss can take it along with the record of files.

**Test.** `TestLabelsThatHaveLeftTheCatalogNeverLoadTwice`, and those in `fence/archive_test.go`.
