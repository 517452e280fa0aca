# one-flipped-bit-in-a-run-keeps-the-whole-store-shut

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** A flipped bit in the first block of an imported file kept a node's store from opening.
- **Cause:** Listing the runs landed on each one's first page.
- **Fix:** The list is made backwards, from head to head. Damage to the block that has a head, or to a file's index, still keeps the store shut: without the head, a read could not know what it lacks.
- **Cost:** None.
- **Test:** `TestStoreOpensThoughTheFirstPageOfEachRunIsDamaged` in shard.
