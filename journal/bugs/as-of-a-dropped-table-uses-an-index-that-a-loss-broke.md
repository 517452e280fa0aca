# AS OF used an index that a loss had broken

**Found by:** a tester (a model), part "operator".

**Showed:** After the table was truncated, a lookup in its past found 0 of 2 rows.

**Cause:** The record of a dropped table's loss was removed while its past could still be read.

**Fix:** It is kept as long as that past.

**Cost:** None.

**Test:** `TestALossThatTakesTwoTriesToAcceptHidesNothing`.
