# FOR UPDATE of a long row did not get its turn

- **Found by:** a tester (a model), part "clients".
- **Showed:** A row of over 1 MiB was given as it was before the wait, and COMMIT got 1213.
- **Cause:** The row was sent before the statement had queued.
- **Fix:** The first row of such a statement is held back at any size.
- **Cost:** Several rows of over 1 MiB in all are still sent before the wait.
- **Test:** `TestALongRowCatchesUpForUpdate` in test/transactions/tries_test.go.
