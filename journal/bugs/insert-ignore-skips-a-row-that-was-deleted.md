# INSERT IGNORE skipped a row for a duplicate that was deleted

- **Found by:** a tester (a model), part "clients".
- **Showed:** INSERT IGNORE of a customer and a DELETE of it both committed, and left a shipment with no customer.
- **Cause:** The row that kept a write out was not recorded as read.
- **Fix:** `session.NoteDuplicate` counts it as a locking read, for INSERT, UPDATE and LOAD DATA, with IGNORE or after 1062.
- **Cost:** Such a transaction may get 1213 if that row changes. Under IGNORE it also waits for the row, as an upsert does.
- **Test:** `TestADuplicateThatKeptAWriteOutMustLastUntilCommit` in test/transactions/tries_test.go.
