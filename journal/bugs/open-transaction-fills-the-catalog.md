# An open transaction fills the catalog

**Found by** a tester (a model), who measured 8.5 KiB a batch.

**Showed** by calculation: beside a transaction WITH CONSISTENT SNAPSHOT that scans once an hour, the past was lost on day 10 and jobs were refused on day 20. In a test build with a full catalog, `status` said safe and named no cause.

**Cause.** Such a transaction's pin has no end, and holds the catalog's compaction.

**Fix.** Once old versions take a quarter of the quota, the elected meta deletes the pins of the transactions in the older half of them. `status` shows the catalog's size, and from half full what takes most and who holds it. A full catalog is not safe.

**Cost.** A dump gets 1213 once 2 GiB of old versions have gathered behind it, which is five days at 50,000 batches a day.

**Test.** `TestTheOldestTransactionGivesWayOnceItsVersionsCrowdTheCatalog`, `TestAFullCatalogIsNamedAndRefusesLongStatements`.
