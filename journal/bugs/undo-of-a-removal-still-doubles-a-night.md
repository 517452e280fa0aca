# UNDO of a removal still doubles a night

**Found by** a tester (a model).

**Showed** The night had come back under its old keys, which an UPDATE then moved. Or it had come back into a table with no key by a small INSERT … SELECT. 0.6.0 does the same.

**Cause.** A repeated load is recorded only if its keys would not collide, and the undo does not look for later notes.

**Fix.** Open. To refuse after any later note would also refuse an undo that follows the undo of an UPDATE job, since notes stay.

**Test.** `TestARemovalIsNotUndoneOnceItsRowsHaveComeBackAndMoved`, an expected failure.
