# A prepare rolled back half a transaction

- **Found by:** a tester (a model), part "clients".
- **Showed:** Beside a migration, COM_STMT_PREPARE gave 1213 under READ COMMITTED. The driver passed over it, and committed the second half of a transfer alone.
- **Cause:** `session.Peek` moved the open transaction's snapshot, and rolled it back on a conflict.
- **Fix:** `Peek` leaves the transaction as it found it, takes its own snapshot where it needs a new one, and never gives 1213.
- **Cost:** None.
- **Test:** `TestPreparingNeverEndsATransaction` in test/transactions/tries_test.go.
