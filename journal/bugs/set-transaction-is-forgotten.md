# set-transaction-is-forgotten

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** `SELECT 1` used up SET TRANSACTION, and `SET @@transaction_read_only` lasted for the session.
- **Cause:** The snapshot for the check of privileges passed for a transaction. The parser drops the lack of a scope.
- **Fix:** A snapshot that no table was read through is no transaction. The scope is read from the tokens.
- **Cost:** `SET @@transaction_isolation` lasts one transaction, as in MySQL.
- **Test:** `TestSetTransactionLastsForOneTransaction`, `TestStoredRowsAreTheConfirmedOnes` in test/sql.
