# joint-copy-brings-rows-without-their-files

- **Found by** a tester, which is a model, that read the fix of tables-copied-in-one-statement-hold-half-a-transaction. No release has it.
- **Showed:** After several tables were copied in one statement beside batches, `skip_loaded` loaded a batch into a copy twice.
- **Cause:** The rows were read at the last partner's claim, and the record of files still at the job's own.
- **Fix:** Both are read at the plan's one timestamp.
- **Cost:** None.
- **Test:** `TestCopiesOfOneStatementBringTheFilesOfAllTheirRows` in test/sources.
