# Writes that were repeated at COMMIT lost their locking reads

- **Found by:** a tester (a model), part "clients".
- **Showed:** Under READ COMMITTED, two invoices got one number in spite of a locking read.
- **Cause:** Writes behind a long queue answered at once and were repeated later on one snapshot. When one of them waited, the reads of all were dated anew.
- **Fix:** That path is deleted, with the passing of undecided rows from one holder to the next. Every write waits before it answers. Shards still honour `Prewrite.Follows`, which 0.6.0 sends.
- **Cost:** A very hot row passes fewer transactions a second, since each holds it from its write until its COMMIT.
- **Test:** `TestAWriteInALongQueueAnswersAtItsTurn` in test/transactions/tries_test.go.
