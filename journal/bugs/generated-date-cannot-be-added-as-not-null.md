# A generated date could not be added as NOT NULL

**Found by:** a tester (a model), part "rewrites".

**Showed:** It got 1235 for lack of a DEFAULT, which it cannot have.

**Cause:** A value for the stored rows was wanted though they work it out.

**Fix:** None is wanted of a generated column.

**Cost:** None.

**Test:** `TestAGeneratedDateIsAddedAsNotNull`.
