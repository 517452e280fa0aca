# UNDO doubles a night under a composite key or after a backfill

**Found by** a tester, a model, in the part review.

**Showed** The night had come back by INSERT … SELECT, and the key was `(night, id)` or a new column had been filled.

**Cause** Rows were compared only if the key began with their number, and by all the present columns.

**Fix** The number may be anywhere in the key, and later columns are left out.

**Cost** Under such a key the undo reads the older rows too.

**Test** `TestARemovalIsNotUndoneOnceAQueryHasBroughtItsRowsBack`.
