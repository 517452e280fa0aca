# A snapshot jumped ahead at a write

- **Found by:** a tester (a model), part "clients".
- **Showed:** Under REPEATABLE READ, an UPDATE of a row that nobody else had touched moved the transaction to a later snapshot, of rows and of the schema.
- **Cause:** All rows share the queues' 65,536 slots, and a commit in the slot was taken for one to the row.
- **Fix:** A slot names the row of its last commit. For any other row it is a hint, and the snapshot moves only if the shards show that the row has changed. It never moves past a change of a schema that it may have shown.
- **Cost:** A look at the shards when a slot is shared.
- **Test:** `TestWritesOfOtherRowsDoNotMoveASnapshot` and `TestASnapshotDoesNotMovePastASchemaThatItHasShown` in test/transactions/tries_test.go.
