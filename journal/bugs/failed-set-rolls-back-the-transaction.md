# failed-set-rolls-back-the-transaction

- **Also:** failed-set-turns-autocommit-off, set-of-several-variables-goes-one-by-one
- **Found by** a tester, which is a model, in its part "writes" (the twins: "leads" and "queries").
- **Showed:** A failed SET kept its first assignments, which lost writes if one was autocommit. `SET @x = @y, @y = @x` did not swap.
- **Cause:** The engine assigns one by one.
- **Fix:** The session checks and holds each value, and assigns all when the statement has succeeded.
- **Cost:** None.
- **Test:** `TestSetAssignsAllOrNothing`, `TestStoredRowsAreTheConfirmedOnes` in test/sql.
