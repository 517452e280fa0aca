# Who begins, commits and retries a statement

## Problem

go-mysql-server commits when a statement's rows are closed, whether or not it failed. It never rolls back a failed
autocommit statement, and it commits after DDL instead of before. Its handler turns most errors into 1105 before a
wrapper can see their kind, and a retry needs that kind.

## Options

| Option | Result |
|---|---|
| Implement the engine's `TransactionSession`, and patch each path | Not built. INSERT … RETURNING bypasses the editor's failure callback, so there is no one place to learn of a failure. |
| Hide transactions from the engine; the gateway brackets each statement | Chosen (438c80d). Commit, rollback and retry are each decided once, in `FinishStatement` and `Run`. |
| Let the engine's handler send the rows (438c80d) | Replaced. Its buffer grows until the last row is sent, and it overwrote `ROW_COUNT()`. |
| Send the rows ourselves, inside that handler's frame | Chosen. Nodes with `--memory 256MiB` sent 5 million rows and stayed under it. KILL and a client's departure still cancel the statement. |

A read holds back its first 256 rows, so that a short one can be retried too.

## Wrong guesses

- Freezing a scan's own writes when it opens seemed enough to keep a statement from meeting its own rows. A DELETE with a
  self-join opens lookups later, and missed a row. A statement now reads the transaction as of its own start.
- Failing every statement whose context had ended seemed safe, since the engine can report a killed read as complete. But COMMIT and
  migrations commit inside the statement, so 1317 could deny a stored row. They now settle their own result, and KILL does not reach a catalog write.
- The engine seemed right on comparisons, and wrong only where it was known to be. Tests found that it rounds a decimal
  constant to the column's scale, holds that 2 is `IN (1, 1.5)`, ignores the collation in IN, drops the backslash of `\%`,
  stores NULL in a NOT NULL column through ON DUPLICATE KEY UPDATE, and gives no row for MAX of an empty table's key.
  Its source shows that it also clamps an UPDATE that is out of range, and skips one that changes only letter case.
  Each has a test in `test/sql`.
- The engine's memory limit seemed to cover its operators. COUNT(DISTINCT) keeps its own table, and took 115 s and
  364 CPU-s for 8 million values on a 256 MiB node. The scan itself now asks, for every row.
