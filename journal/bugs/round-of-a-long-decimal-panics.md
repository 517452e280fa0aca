# ROUND of a long DECIMAL panicked

**Found by:** a tester (a model), part "queries".

**Showed:** A generated `ROUND(price, 2)` of a DECIMAL(65,30) took no row.

**Cause:** A kernel checked the wanted scale against its table of powers, but not the field's.

**Fix:** It checks both.

**Cost:** None.

**Test:** `TestWhatHasNoKernelIsStillGenerated`.
