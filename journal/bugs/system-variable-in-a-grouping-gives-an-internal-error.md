# A system variable in a grouping gave 1105

**Found by:** a tester (a model), part "queries".

**Showed:** `CONVERT_TZ(at, '+00:00', @@session.time_zone)` panicked as a key.

**Cause:** The engine types such a variable as a VARCHAR that is longer than any can be.

**Fix:** It counts as LONGTEXT.

**Cost:** None.

**Test:** `TestASystemVariableGoesToTheNodes`.
