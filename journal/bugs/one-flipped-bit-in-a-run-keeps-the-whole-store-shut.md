# one-flipped-bit-in-a-run-keeps-the-whole-store-shut

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** A flipped bit in the first block of an imported file kept a node's store from opening.
- **Cause:** Listing the runs landed on each one's first page.
- **Fix:** The list is made backwards, from head to head. If a head itself cannot be read, one stand-in takes the place of its index's runs, and every read of it fails. The store stays shut only if the damage may hide an index that lies wholly inside a shared file, since nothing then says which.
- **Cost:** None.
- **Test:** `TestStoreOpensThoughTheFirstPageOfEachRunIsDamaged` and `TestDamageAnywhereInARunCostsOnlyItsIndex` in shard; `TestNodesThatEachHaveAnUnreadableRunRebuildOneAnother` in test/replication.
