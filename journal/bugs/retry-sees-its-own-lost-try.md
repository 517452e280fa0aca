# retry-sees-its-own-lost-try

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A retried statement read the ROW_COUNT() and LAST_INSERT_ID() of its lost try.
- **Cause:** Nothing restored them.
- **Fix:** Each try starts from the counters, named locks and SET TRANSACTION that the statement found.
- **Cost:** None.
- **Test:** `TestRetrySeesNoTraceOfItsLostTry` in test/sql.
