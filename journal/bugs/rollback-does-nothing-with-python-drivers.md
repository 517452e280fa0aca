# Python's drivers had no transactions

**Found by** a tester (a model), part "clients".

**Showed.** PyMySQL and mysqlclient, at their defaults, committed each statement. `rollback()` undid nothing.

**Cause.** The greeting, the login's OK and a reset's OK said that autocommit was off, so the drivers never turned it off.

**Fix.** Every reply takes its flags from the session.

**Cost.** Programs that never call `commit()` stop storing rows.

**Tests.** `TestPyMySQLCommitsAndRollsBackAtItsDefaults`, `TestEveryReplyTellsAutocommitAndTheTransaction`.
