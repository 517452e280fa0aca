# import-gives-1213-after-committing-the-transaction

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** An IMPORT committed the open transaction, lost to a migration, and gave 1213. A client that ran the transaction again stored it twice.
- **Cause:** Every conflict was sent as 1213, also one that followed an implicit commit. An index build or CHECK TABLE could do the same.
- **Fix:** The end of a statement, which all of them pass, turns a conflict after such a commit into 1297, and says that the transaction was committed. With no open transaction it stays 1213.
- **Cost:** None.
- **Test:** `TestNoDeadlockErrorFollowsAnImplicitCommit` in test/migrate.
