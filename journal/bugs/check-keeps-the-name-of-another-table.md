# A CHECK kept the name of another table

**Found by:** a tester (a model), part "caveats".

**Showed:** `DROP CHECK b_chk_1` got 3821 after CREATE TABLE b LIKE a, or a RENAME.

**Cause:** Nothing renamed the constraints.

**Fix:** As in MySQL, a name that begins with the table's and `_chk_` follows the table.

**Cost:** A migration that relied on the old name must use the new one.

**Test:** `TestChecksAreNamedAfterTheirTable`.
