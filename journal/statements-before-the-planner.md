# Schema changes and accounts are taken before the engine plans them

## The problem

Each migration must be one step at the fence, and a constraint must be enforced or refused. go-mysql-server offers a
backend three places to take a schema change.

| Place | What reading its source showed |
|---|---|
| The `Alterable` table interfaces | One ALTER arrives as one call per clause, and ADD COLUMN with a default updates every row. |
| Plan nodes, in a priority builder | The statement is whole, but no longer exact. RENAME TABLE has lost its databases, and TIME(3) has been refused. Defaults and CHECKs are expression trees whose printed form can mean something else: its source notes that `(2+2)/2` prints as `(2 + 2 / 2)`. |
| The parser | The statement as it was typed. The backend must validate it and check privileges itself. |

The plan was to take plan nodes. Stored expressions decided against it: a CHECK that is printed wrongly is enforced
wrongly from then on. Only the parser's way was built (d1122c7). A statement becomes a `schema.Change`, plain data that
names columns as the user did, so the catalog can apply it to whichever generation it meets at the head of the queue.

## Accounts

The engine edits its accounts in memory, clause by clause, and then asks for all of them to be saved. Used as it is,
`CREATE USER a, b` that fails on `b` leaves `a` on one node, and two nodes overwrite each other's changes. So each
statement runs on a copy read from the catalog, and is stored by compare-and-set or run again.

## What failed

Trusting the engine's privilege checks. Reading them, and trying statements as a user with few grants, found these.
Each has a test in `test/migrate/accounts_test.go`.

| In the engine | Now |
|---|---|
| SET GLOBAL is not checked at all | Needs SUPER |
| A grant on the session's database counts as a global one, also for DROP DATABASE and `GRANT ... ON *.*` | Checked against the right scope |
| ON DUPLICATE KEY UPDATE needs only INSERT | Needs UPDATE too |
| ALTER USER with only a resource limit lost the account's password; ACCOUNT LOCK was accepted and skipped | Refused by name |
| UPDATE of `mysql.user` succeeded without reaching the catalog | Refused |
| `information_schema.processlist` needs no privilege | Needs PROCESS |

The price of the parser's way is its grammar. `CREATE INDEX ... ALGORITHM=INPLACE LOCK=NONE` needed a hook of its own,
and `ADD COLUMN (a INT, b INT)` is still a syntax error.
