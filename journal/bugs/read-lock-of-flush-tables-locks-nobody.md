# read-lock-of-flush-tables-locks-nobody

- **Found by** a tester, which is a model, in its part "apps".
- **Showed:** FLUSH TABLES WITH READ LOCK stopped no write, so mydumper's dumps were torn with no message.
- **Cause:** The engine ignores the clause.
- **Fix:** Error 1235: a lock of the whole cluster would be a feature. `mysqldump --lock-all-tables`, of MySQL and of MariaDB, was suspected too, but stops earlier, at FLUSH LOCAL TABLES (run).
- **Cost:** mydumper cannot take its lock. It was not at hand to try.
- **Test:** `TestStatementsThatWouldDoNothingAreRefused` in test/sql.
