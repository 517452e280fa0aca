# start-transaction-takes-only-one-option

- **Found by** a tester, which is a model, in its part "apps".
- **Showed:** Two options gave 1064, which mysqli hides. A review found that COMMIT RELEASE kept the connection.
- **Cause:** The engine's grammar takes one option, and its tree keeps few.
- **Fix:** The options are read from the tokens. RELEASE closes the connection.
- **Cost:** None.
- **Test:** `TestStartTransactionTakesSeveralOptions`, `TestReleaseClosesTheConnection` in test/sql.
