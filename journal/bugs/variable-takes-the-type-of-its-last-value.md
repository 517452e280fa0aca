# A variable's new value took the type of its last one

- **Found by:** a tester (a model), part "clients".
- **Showed:** After `SET @v = 5`, `SET @v = x'3132'` left a number, and not those bytes.
- **Cause:** SET converted a value to its target's type, as for a column.
- **Fix:** A user variable takes the value as it is.
- **Cost:** None.
- **Test:** `TestAVariableForgetsTheTypeOfItsLastValue` in test/sql/bound_values_test.go.
