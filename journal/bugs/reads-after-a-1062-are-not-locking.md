# Reads after a 1062 were not locking

- **Found by:** a tester (a model), part "clients".
- **Showed:** Two transactions each added a customer's only invoice.
- **Cause:** The duplicate was covered, but the transaction was not marked as holding a lock. This was a gap in the fix for INSERT IGNORE.
- **Fix:** It is marked.
- **Cost:** Its later reads can cost it a 1213.
- **Test:** `TestReadsAfterADuplicateAreLocking` in test/transactions/tries_test.go.
