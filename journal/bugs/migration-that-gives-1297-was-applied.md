# migration-that-gives-1297-was-applied

- **Found by** a tester, which is a model, in its part "core".
- **Showed:** A node that was paused for over five minutes called an applied RENAME refused.
- **Cause:** A missing receipt was taken for "never applied", though receipts expire.
- **Fix:** The catalog records the revision from which it has all receipts. A write that was first tried before it is 1180, and is not run again. The same horizon stops a commit that arrives after the receipt which should stop it, and a guard on the election stops one that a paused meta held.
- **Cost:** One more read when a transition runs again.
- **Test:** `TestMigrationWhoseReceiptHasExpiredIsUndecided` in catalog; `TestLateCommitDoesNotOutliveItsReceipt` in meta.
