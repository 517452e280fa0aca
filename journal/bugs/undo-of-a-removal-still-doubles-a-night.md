# UNDO of a removal still doubles a night

**Found by** a tester, a model, in the part review.

**Showed** The night had come back under its old keys, which an UPDATE then moved. Or it had come back into a table with no key by a small INSERT … SELECT. 0.6.0 does the same.

**Cause** A repeated load was recorded only if its keys would not collide, and a query's rows leave no mark.

**Fix** Every repeat is recorded, and one that collided counts once keys have moved. After an INSERT … SELECT, the undo compares the newer rows with the removed ones by value. To refuse after any such statement would have ended UNDO for many tables.

**Cost** The coordinator then reads the newer rows, by whole shards until it has ten million. Past about 16,000 removed rows it has only a sample, so a few rows of a large night can pass.

**Test** `TestARemovalIsNotUndoneOnceItsRowsHaveComeBackAndMoved` and `TestARemovalIsNotUndoneOnceAQueryHasBroughtItsRowsBack`.

**Open** for rows that a client inserts again: `TestARemovalIsNotUndoneOnceAClientHasInsertedItsRowsAgain`. To compare after every INSERT would refuse the undo wherever new rows may equal old ones.
