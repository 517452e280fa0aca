# UNDO doubles a night that a query had stored again

**Found by** a tester, a model, in the part review.

**Showed** A query had given a night other keys. It was deleted and loaded again, and the DELETE could still be undone.

**Cause** [A fix of a refusal](one-insert-select-makes-undo-and-copies-refuse.md) kept the first load's range, and trusted a comparison of values that an UPDATE defeats.

**Fix** After a query the range no longer counts. To keep its lower end failed too, since a query may give lower ids.

**Cost** The undo of any night's removal is then refused too.

**Test** `TestARemovalOfAQuerysRowsIsNotUndoneOnceTheirFileHasComeAgain`.
