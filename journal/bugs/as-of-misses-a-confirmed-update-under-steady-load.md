# As of misses a confirmed update under steady load

**Found by:** a tester (a model), part "caveats".

**Showed:** Under steady load AS OF missed a confirmed UPDATE.

**Cause:** A merged moment forgot its first time.

**Fix:** Both ends are kept, and a time between them is refused.

**Cost:** Under such load most times are refused, and the error names the nearest two.

**Test:** `TestATimeAmongMergedMomentsIsExactOrRefused`.
