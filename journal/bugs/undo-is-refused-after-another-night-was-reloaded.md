# UNDO is refused after another night was loaded again

**Found by** a tester, a model, in the part review.

**Showed** In a table with no key, `replace_where` of one night stopped the undo of another's removal.

**Cause** The record of a repeat did not say where the first load's rows lay.

**Fix** It has their range of keys, which the undo compares with that of the rows that it brings back.

**Cost** A refusal comes only after the undo has staged its rows.

**Test** `TestARemovalIsUndoneAfterAnotherNightWasLoadedAgain`.
