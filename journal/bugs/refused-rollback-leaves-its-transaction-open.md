# refused-rollback-leaves-its-transaction-open

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** A ROLLBACK with a long comment got 1038 in a transaction that had taken its memory, and a COMMIT or ROLLBACK with a latin1 comment got 1235. The next BEGIN would commit.
- **Cause:** Room for the tree and the check of the encoding went by the whole text, before anything knew the statement.
- **Fix:** A COMMIT or ROLLBACK of keywords and comments alone needs no room and no check. A command of 64 KiB or more is refused unread: if it starts with either word, or shows none, its connection ends, which rolls back.
- **Cost:** That connection. `AND CHAIN` still gives 1235 and changes nothing.
- **Test:** `TestLongRollbackEndsAFullTransaction` and `TestCommentInAnotherEncodingDoesNotKeepATransactionOpen` in test/sql.
