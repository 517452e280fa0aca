# autocommit-updates-interleave

- **Also:** update-ignore-is-no-locking-read
- **Found by** a tester, which is a model, in its part "history" (the twin: "leads").
- **Showed:** Two autocommit UPDATEs left a mix that neither order gives. UPDATE IGNORE locked no row that it skipped.
- **Cause:** An unchanged row was a locking read only inside a transaction, and only if its values were the same.
- **Fix:** Every row that an UPDATE or upsert matches and leaves is one. See [the design](../transaction-ends.md) for large statements.
- **Cost:** Such a statement reads those rows again at its commit, and is retried if one has changed.
- **Test:** `TestAutocommitUpdatesGiveOneOrder`, `TestEveryKindOfLockingReadIsChecked`, `TestLargeUpdateIsNotUndoneByAnInsertBesideIt` in test/sql.
