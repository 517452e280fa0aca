# read-only-session-can-drop-and-truncate

- **Also:** read-only-session-imports-and-drops
- **Found by** a tester, which is a model, in its part "writes" (the twin: "jobs").
- **Showed:** A READ ONLY session dropped, altered and imported, and changed accounts.
- **Cause:** Only INSERT, UPDATE and DELETE counted as writes.
- **Fix:** The kind of a statement says whether it changes data.
- **Cost:** None.
- **Test:** `TestReadOnlySessionChangesNothing` in test/sql.
