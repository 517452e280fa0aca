# AUTO_INCREMENT could be added to a column with a CHECK

**Found by:** a tester (a model), part "rewrites".

**Showed:** The table's own definition then got 3818.

**Cause:** Only adding a CHECK had the rule.

**Fix:** It is checked of each change's result. A table that already has both can still be altered.

**Cost:** None.

**Test:** `TestAColumnWithACheckCannotBecomeAutoIncrement`.
