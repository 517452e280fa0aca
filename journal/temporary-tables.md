# Temporary tables, and transactions that grow with memory

## The problem

dbt's incremental models begin with `CREATE TEMPORARY TABLE … AS (SELECT …)` inside a transaction, and got 1235. pandas' `to_sql` sends all rows in one transaction, and got 1197 at 400,000 rows on a node of any size.

## Where a temporary table lives

Only the last option was built. The others were rejected on reading the code, and have no figures.

| Option | For | Against |
|---|---|---|
| In the gateway's memory or on its disk | No catalog write, and nothing to clean up | A second store, with its own indexes, constraints and rollback. One node bounds its size, and joins with it cannot run on all nodes. |
| A flag in the table's record, which keeps its name | Messages have the right name | The queue, the past, UNDROP and backups all go by name. Each would need the flag, and one that forgot it would show a session's rows to others. |
| An ordinary table, alone in a database that no statement can name | Jobs, indexes and distributed queries work unchanged. Whatever lists databases misses it. | Two catalog writes. Its rows are replicated, and kept like a dropped table's. |

The session maps names to those databases. `Call.Authorize` refuses a mapped name unless the statement opts in, so a new kind of statement cannot reach the hidden table, or the one that it hides, by mistake.

Three things follow from "commits nothing":

- The open transaction's snapshot is older than the table. It *adopts* the table, which is sound since nobody else can have written to it.
- A commit fails if a table that it wrote is gone. So DROP frees the name at once, and the catalog's record only after the transaction.
- In `CREATE TEMPORARY TABLE t SELECT * FROM t` the name means two tables. The new one has an unspellable name until it is filled, by an ordinary INSERT.

The database's record has its node's lease. The elected meta drops it by the rule for pins, so a node that is out of touch for a moment keeps its tables. A session whose table was dropped in that way gets an error, and never the hidden table.

On three nodes of 2 GiB on a busy machine, with a million rows of two columns:

| | Temporary | Ordinary |
|---|---|---|
| CREATE and DROP, median of 50 | 10 ms | 14 ms |
| CREATE … SELECT, three alternating runs | 0.77 to 0.90 s | 0.34 to 0.38 s |

The INSERT begins as a transaction, and becomes a job only after its sample. An ordinary CREATE … SELECT is a job at once.

### Wrong guesses

- The first version (`af8ce78d`) dropped the tables in the engine's `SessionEnd`. The model test hung: the engine calls that under a lock which every login needs. Named locks had been released there too. The connection now ends its session itself (`f31ac12d`).
- Hiding temporary tables while `information_schema` *runs* was not enough. The engine lists columns while it plans, and the mix of two definitions panicked.

## The size of a transaction

The limit is a tenth of the smallest node's memory (`b9fceb49`). It goes by the smallest, since any replica holds locks in memory, whichever gateway sent them. It ends at 1 GiB, since readers wait for the commit.
An autocommit write still gives up at 64 MiB, where a job is quicker, and runs again under the full limit only if no job can take it.

Three nodes shared eight busy cores. Each row of the table is one run.

| Nodes | Transaction | Commit | Highest resident memory | Slowest small write beside it |
|---|---|---|---|---|
| 4 GiB | `to_sql`, 1,000,000 rows of 10 columns, with its index | 7.4 s, of 66 s | 2.6 GiB | |
| 4 GiB | 2,580,000 rows of 16 bytes, up to 1038 | 8.6 s | 2.7 GiB | 1.7 s |
| 4 GiB | 42,600 rows of 10 kB, up to 1197 | 6.9 s | 2.8 GiB | 0.8 s |
| 2 GiB | One on each node, committed at once: 1,260,000 short rows each | 15 to 19 s | 1.75 GiB | 2.9 s |
| 2 GiB | The same with 21,200 rows of 10 kB each | 10 to 14 s | 1.75 GiB | 2.7 s |

Short rows meet the memory for SQL before the limit. Killing a replica during the commit of a million rows cost nothing but time, and killing the gateway left none of them.

### Nodes of different sizes

The limit bounded one transaction, but not their sum. A tester, which is a model, committed twelve of 102 MiB at once through two nodes of 4 GiB, beside an import, with a third node of 1 GiB.
A heap profile of that node had 1,001 MB of locked values. So each node now keeps the locks of its large commits, until their cleanup, within one and a half times the limit (`txn/room.go`).

| | Small node's highest resident memory | Slowest commit | Slowest small write |
|---|---|---|---|
| Before, two runs | 1,317 and 1,337 MiB | 56 s, and at least 89 s | 7.4 and 7.9 s |
| With turns, one run | 849 MiB | About 17 s | 1.0 s |

## Dumps

mysqldump's `LOCK TABLES … READ LOCAL` could have been served by a snapshot. But its default dump has `LOCK TABLES … WRITE`, which nothing here can honour, so it would succeed and then fail to restore. The error at the dump names both flags.
mydumper warns that `--no-locks` is inconsistent. With one thread it is not: 20 dumps beside transfers between two tables all had the same sum.
