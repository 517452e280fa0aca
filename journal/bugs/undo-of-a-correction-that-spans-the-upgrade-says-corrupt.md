# UNDO of a correction that spanned the upgrade said corrupt

**Found by:** a tester (a model), part "operator".

**Showed:** Its error suggested a damaged catalog.

**Cause:** 0.5.0 had logged no earlier state of the table, and its absence counted as damage.

**Fix:** The refusal says that the table is no longer kept as it was.

**Cost:** None.

**Test:** `TestATableWithNoLoggedPastIsNotCalledCorrupt`.
