# Small writes became jobs, and waited for the night

- **Found by:** a tester (a model), part "caveats".
- **Showed:** Behind a waiting migration, a LOAD DATA of one row and a DELETE of 15,000 had no answer until the import ended, or got 1205.
- **Cause:** LOAD DATA never asked whether its job would wait, and DELETE looked only at jobs.
- **Fix:** [One place](../transaction-or-job.md) chooses for all writes. A job that is merely quicker is not begun on a busy table, and gives way to the transaction if it would wait after all.
- **Cost:** On a busy table, a write that is too large first runs up to the limit of a transaction.
- **Test:** `TestAWriteThatFitsATransactionPassesAWaitingMigration` in test/corrections/choice_test.go.
