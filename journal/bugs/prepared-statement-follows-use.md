# A prepared statement was only its text, or a tree in the engine's map

**Found by** a tester (a model), part "clients". Also `failed-prepare-leaves-the-old-statement`, `named-prepares-have-no-limit`.

**Showed.** After USE, a prepared DELETE emptied another database's table. EXECUTE ran the old statement after a failed PREPARE. Named statements had no limit.

**Cause.** Nothing kept the database, and the engine kept named statements by its own rules.

**Fix.** `session.Prepared` is the one record for both kinds: text, database and `sql_mode`, under one limit.

**Cost.** EXECUTE parses its statement each time.

**Tests.** `TestPreparedStatementKeepsItsDatabaseAndMode`, `TestNamedStatements`.
