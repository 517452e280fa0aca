# A rewrite gave a NULL another row's number

**Found by:** a tester (a model), part "rewrites".

**Showed:** After MODIFY … AUTO_INCREMENT two rows shared a number, or the statement got a false 1062.

**Cause:** Each slice numbered its NULLs above the rows that had been copied so far.

**Fix:** Such a rewrite copies the table in one slice. Asking for the largest number first would not do, since the column may be converted from another type.

**Cost:** If its coordinator is lost, the copy begins again. Only a column that allows NULL is affected.

**Test:** `TestANullIsNumberedAboveAllRows`.
