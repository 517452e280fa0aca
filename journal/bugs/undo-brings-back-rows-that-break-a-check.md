# UNDO brought back rows that broke a CHECK

**Found by:** a tester (a model), part "backup".

**Showed:** After a column was replaced by one with its name and CHECK, UNDO stored rows that the CHECK forbids.

**Cause:** A CHECK with the same text passed for the old one.

**Fix:** Its columns must be the same too, and compute alike. A constraint that was still being added does not count as old.

**Cost:** None.

**Test:** `TestUndoTellsACheckFromItsNamesakeOnAnotherColumn`.
