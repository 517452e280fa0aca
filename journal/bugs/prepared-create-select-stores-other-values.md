# A prepared CREATE TABLE … SELECT stored other values than an INSERT

- **Found by:** a tester (a model), part "clients".
- **Showed:** A decimal that was sent as text became a DOUBLE, and a long id matched its neighbour. So it was in SET.
- **Cause:** Their parameters were pasted into the text, where they took no type from their place.
- **Fix:** Both are given their parameters as a query is.
- **Cost:** None. A SET that also has a parameter for a system variable is still pasted.
- **Test:** `TestParametersMeanTheSameInACreateSelectAndASet` in test/sql/bound_values_test.go.
