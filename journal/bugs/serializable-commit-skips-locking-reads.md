# serializable-commit-skips-locking-reads

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** Under SERIALIZABLE a confirmed UPDATE had no effect.
- **Cause:** A transaction with no buffered write skipped validation.
- **Fix:** It skips only if it has no locking read either.
- **Cost:** One more round at such a COMMIT.
- **Test:** `TestEveryKindOfLockingReadIsChecked` in test/sql.
