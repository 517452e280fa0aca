# kill-hides-that-transaction-was-rolled-back

- **Also:** prepare-gives-1213-and-keeps-the-transaction
- **Found by** a tester, which is a model, in its part "history".
- **Showed:** The client got 1317 for a statement that had rolled its whole transaction back. A prepare gave 1213 and rolled nothing back.
- **Cause:** The error was replaced after the session had acted on it, and a prepare had an ending of its own.
- **Fix:** An error that took the transaction with it is sent as it is. A failed implicit commit gives 1213. Prepares end as statements do.
- **Cost:** None.
- **Test:** `TestStoredRowsAreTheConfirmedOnes`, `TestRetrySeesNoTraceOfItsLostTry`, `TestConflictOfAPrepareEndsTheTransaction` in test/sql.
