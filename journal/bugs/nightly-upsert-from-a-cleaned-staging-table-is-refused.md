# A nightly upsert from a cleaned staging table is refused

**Found by** a tester, a model, in the part review.

**Showed** From the second night on, a copy under `on_duplicate` got 1105 if its source had no key and was ever written, or if its source's keys were updated before the first copy. 0.6.0 took both.

**Cause** The [fix of renumbered sources](copy-loads-twice-after-its-source-is-renumbered.md) counted a note of any time and any column.

**Fix** Changes are recorded by column, and each copy records how many it saw. A source that was emptied since needs no other proof. See [the design](../is-it-already-loaded.md#a-source-that-changes).

**Cost** A transaction that changes a unique key's column, or any of a table with no key, reads the history. The first 256 for each column write to it. An import looks for one row of its table.

**Test** `TestAStandingCopyGoesOnWhileItsSourceKeepsItsKeys` and `TestOnlyARenumberingSinceTheLastCopyStopsTheNext`.
