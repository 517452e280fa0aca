# Writers of a hot row wait their turn

## The problem

Writes met only at COMMIT, where all but one lost. Programs written for MySQL expect to wait there. With 32 clients that each add to one counter,
there were 23 retries for each commit, and sysbench's skewed `oltp_read_write` retried half of its transactions.

## Options

| Option | Outcome |
|---|---|
| Locks in the memory of each shard's leader | Not built. Deadlocks would need a detector elsewhere, and a statement would call each of its rows' shards. |
| Wait only for older transactions, which needs no detector | Not built. It fails the usual program, which changes its own row and then a counter, always in that order. |
| Queue only for rows that have lately lost | Not built. It is free without contention, but each burst begins with errors. |
| **Queues in the memory of the elected meta** | Chosen. Every statement needs that meta already. One call takes a statement's rows, and it sees each deadlock as it forms. |

The queues are advice. The shards decide conflicts as before, so a lost queue or a lapsed place costs a 1213 and no more, and nothing is logged.
A statement runs first and queues afterwards, since only then are its rows known. If an earlier holder has committed, it runs again.

A place lapses after two quiet seconds. That bounds what a dead node costs. It also keeps working the programs that follow 0.5's manual,
by which one thread may interleave two transactions that write one row.

## What was not copied from MySQL

Under REPEATABLE READ, MySQL's UPDATE reads the newest row while SELECT reads the snapshot. A program that reads a balance and writes back a new one then loses updates.
Bulkhead has promised that it does not, and billing code may rely on it. So a transaction moves to a new snapshot only if its earlier reads would give the same there.

sysbench's `oltp_read_write` reads hot rows and ranges and then overwrites hot rows, which is just that pattern. **So its retries stay at the default level.** Under READ COMMITTED they go.

## Figures

Three nodes and three metas, 32 clients, 100,000 rows, on a machine with three times more work than cores. The counter has three runs of each in turn, and the others one.

| | 0.5.0: commits a second | Retries for 100 commits | With queues | Retries |
|---|--:|--:|--:|--:|
| A random row, and then one counter | 109, 95, 100 | 2,300 | 135, 131, 101 | 0 |
| Skewed `oltp_read_write` | 109 | 109 | 141 | 105 |
| The same, READ COMMITTED | 88 | 53 | 95 | 1 |
| Skewed `oltp_write_only` | 616 | 103 | **223** | 2 |
| Skewed `oltp_update_index`, in autocommit | 521 | none shown | 874 | none shown |

The counter's slowest hundredth fell from 1.5 to 1.7 s to 0.27 to 0.39, and its CPU for a commit from 123 ms to 26 to 31. Without contention a transaction of four writes costs 16% more CPU.

`oltp_write_only` got slower. sysbench draws new keys for a retry, so without queues the transactions that get through are mostly those that miss the hot rows.
With them, each hot row passes one transaction for about a dozen round trips. Fewer round trips in a commit would raise that.

[Later changes](small-statements.md) brought it to 0.74 of 0.5.0's rate, and timed retries that keep their keys.
