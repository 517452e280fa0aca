# killed-get-lock-keeps-the-lock

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** A GET_LOCK that gave 1317 held the lock.
- **Cause:** Nothing gave back what an interrupted statement took.
- **Fix:** The session lists what the statement takes, and gives it back.
- **Cost:** None.
- **Test:** `TestKilledStatementGivesBackItsLocks` in test/sql.
