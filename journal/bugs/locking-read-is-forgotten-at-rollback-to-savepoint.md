# locking-read-is-forgotten-at-rollback-to-savepoint

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** COMMIT passed though a row that was read FOR UPDATE had changed.
- **Cause:** A read that the transaction's own write answered was not recorded.
- **Fix:** It is recorded first.
- **Cost:** None.
- **Test:** `TestEveryKindOfLockingReadIsChecked` in test/sql.
