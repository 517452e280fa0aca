# @names and @charset could not be set

- **Found by:** a tester (a model), part "clients".
- **Showed:** Both gave 1231.
- **Cause:** The engine takes those names for SET NAMES and SET CHARSET, whatever their scope.
- **Fix:** It is given them with their @.
- **Cost:** None.
- **Test:** `TestAVariableMayHaveAnyName` in test/sql/bound_values_test.go.
