# set-autocommit-leaves-transaction-open

- **Also:** some-statements-skip-their-implicit-commit
- **Found by** a tester, which is a model, in its part "history" (the twin: "writes").
- **Showed:** After BEGIN, `SET autocommit = 1`, ANALYZE TABLE, FLUSH and DROP VIEW IF EXISTS left the transaction open, and confirmed writes went with the connection.
- **Cause:** Each statement had to remember to commit.
- **Fix:** One table, `kindOf`, says which commit first. A SET that takes autocommit from 0 to 1 commits.
- **Cost:** A schema change that is refused has committed all the same, as in MySQL.
- **Test:** `TestStatementsThatCommitFirst`, `TestTurningAutocommitOnEndsAnExplicitTransaction`, `TestStoredRowsAreTheConfirmedOnes` in test/sql.
