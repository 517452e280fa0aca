# A LOAD DATA job told the id of a row that it had skipped

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** After IGNORE, no row had LAST_INSERT_ID(). A broken CHECK gave 1105, and not 3819.
- **Cause:** A job tells the first id that it reserved, and has no code for a CHECK.
- **Fix:** A file of up to 4 MiB is a transaction in both cases. After a job that has left rows out, the statement looks up the lowest stored id from the job's first on. From cluster version 6, a LOAD DATA's job gives 3819.
- **Cost:** One lookup, or a scan of the table if no index begins with the AUTO_INCREMENT column. If that row is deleted before the reply, the next id is told.
- **Test:** `TestASmallLoadRepliesAsItsTransactionWould` and `TestALoadsJobRepliesAsItsTransactionWould` in test/corrections/choice_test.go.
