# EXECUTE read a quoted variable as NULL

- **Found by:** a tester (a model), part "clients".
- **Showed:** An UPDATE erased a value, with no error.
- **Cause:** The name was looked up with its quotes.
- **Fix:** EXECUTE and PREPARE take them off.
- **Cost:** None.
- **Test:** `TestAVariableMayHaveAnyName` in test/sql/bound_values_test.go.
