# refused-commit-is-stored-by-next-begin

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A COMMIT that gave 1317 or 1297 stayed open, and the next BEGIN stored it.
- **Cause:** The check of named locks failed before the COMMIT ran, and only the statement was undone.
- **Fix:** COMMIT and ROLLBACK are of a kind that leaves no transaction open, whatever fails.
- **Cost:** None.
- **Test:** `TestStoredRowsAreTheConfirmedOnes` in test/sql.
