# incremental-backup-forgets-the-file-of-a-long-correction

- **Found by** a tester, which is a model.
- **Showed:** a table restored from an incremental backup loaded a correction's file again, which overwrote later corrections and brought deleted rows back.
- **Cause:** a job with `on_duplicate` enters its files under its draft's version, and then gets a later one. The floor stayed only below the later one, so a backup took those entries for settled before they counted, and the next one did not read them.
- **Fix:** the floor stays below a job's draft.
- **Cost:** the catalog keeps its history for the whole of such a job. A chain that already lacks a record needs a full backup.
- **Test:** `TestTheFloorStaysBelowAJobsDraft`.
