# write-commits-after-its-lock-was-lost

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** An INSERT committed after its paused node had lost a GET_LOCK, and another holder had come and gone.
- **Cause:** Locks were checked only when a statement started.
- **Fix:** They are checked again between the commit timestamp and the decision. A later holder then meets the write.
- **Cost:** One read of the catalog for each held lock, at each commit.
- **Test:** `TestWriteDoesNotOutliveItsLock` in test/sql.
