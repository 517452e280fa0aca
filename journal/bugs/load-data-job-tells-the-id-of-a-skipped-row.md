# A LOAD DATA job told the id of a row that it had skipped

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** After IGNORE, no row had LAST_INSERT_ID(). A broken CHECK gave 1105, and not 3819.
- **Cause:** A job tells the first id that it reserved, and has no code for a CHECK.
- **Fix:** A file of up to 4 MiB is a transaction in both cases.
- **Cost:** Still open for a larger file, or one with WITH: its job would have to learn its first stored id.
- **Test:** `TestASmallLoadRepliesAsItsTransactionWould` in test/corrections/choice_test.go, whose last part is expected to fail.
