# EXPORT, BACKUP, RESTORE and UNDO committed the open transaction

- **Found by:** a tester (a model), part "clients".
- **Showed:** ROLLBACK no longer took back a DELETE, though the manual lists none of them as committing.
- **Cause:** They had the kind of a schema change.
- **Fix:** They give 1179 after BEGIN, a write or a lock. To run beside the transaction would silently leave its rows out of a backup.
- **Cost:** A program must send COMMIT first.
- **Test:** `TestBackupsAndTheirLikeCommitNothing` in test/transactions/tries_test.go.
