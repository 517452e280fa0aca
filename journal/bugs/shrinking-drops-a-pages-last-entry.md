# Shrinking a run drops a page's last entry

**Found by** a tester (a model), whose record check compares scans with SQLite under faults. Eleven counts through a unique index were one short.
The bug came with a07a72a3, and was in no release.

**Cause.** The eraser deletes a page of one entry without reading it, which was right while it was only called to erase that entry.
Shrinking in place also calls it, to drop masked entries. It counted the visible entries, so a page whose mask left exactly one was deleted with that live entry.
That could lose a row or an index entry on a replica. The cause was found by reading, and the test then showed it; the tester's run was not reproduced.
On the unfixed binary, 1 of 12 further fault runs lost a row on one replica.

**Fix.** The shortcut goes by the number of stored entries.

**Test.** `TestShrinkingInPlaceKeepsEveryEntryThatIsNotMasked`.

**Since then** every page that is shrunk in place is read back, and compared with the old one by count and digest. A purge compares what it masks with its deletions in the same way.
Collection compares only the count: the digest took a page from 62 to 110 µs, during which the shard's writes wait.
The seeded model of runs also shrinks in place, beside masks, merges and the slices of index builds.
