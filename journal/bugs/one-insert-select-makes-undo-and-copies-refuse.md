# One INSERT … SELECT makes UNDO and copies refuse

**Found by** a tester, a model, in the part review.

**Showed** After an INSERT … SELECT, a reload of one night stopped the undo of another's removal. A REPLACE from the table itself stopped its standing copy.

**Cause** The first left the reload with no range of keys. The second took a replaced row for a new one.

**Fix** A row that replaces another counts as its update.

**Cost** None.

**Test** `TestAReplaceThatKeepsItsKeysStopsNoCopy`.

**Open** for the undo: `TestARemovalIsUndoneAfterAQueryAndAnotherNightsReload`. To keep the range, and then only its lower end, [each doubled a night](undo-doubles-a-night-that-a-query-had-stored-again.md).
