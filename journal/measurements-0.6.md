# The manual's figures before 0.8.0 was finished

The manual carried these until it was cut down to figures of the present code. Most were measured on 0.6.0. The fleets, the first two rows of sysbench and the steady expiry are from builds on the way to 0.8.0.

Times run from sending a statement to its success, with three replicas, fsync, TLS and verification.
A is a night into an empty table, B a second night, and C a unique index over both. A row is 130 bytes of CSV, and the table has a primary key, a unique index and one other.

## Seasons on fleets

Each of the next tables has one [season](../docs/bench-command.md#a-season) of three nights, beside five batches a second. Its sums and CHECK TABLE passed. In the first, 96 machines also take 480 reads and 480 writes a second.

| 96 machines, s | The job | Batches: median | 99% |
|---|--:|--:|--:|
| No job | | 0.8 | 1.4 |
| The night | 36 | 1.5 | 3.9 |
| A hundredth of it, sent again | 13 | 1.9 | 4.6 |
| The oldest night's expiry | 2.1 | 0.9 | 1.3 |
| A unique index | 29 | 1.4 | 5.4 |

In the second, the slower 400 take 2,000 of each. During its index a zone was away for 45 s, and a node and the elected meta restarted. Its elected meta and one node were [unusually slow](../docs/known-issues.md#heavy-load).

| 400 machines, s | The job | 99% of batches | Of reads | Of inserts |
|---|--:|--:|--:|--:|
| No job | | 3.4 | 0.7 | 0.9 |
| The night | 42 | 21 | 1.4 | 2.9 |
| A hundredth of it, sent again | 30 | 10 | 0.4 | 0.7 |
| The oldest night's expiry, just before the faults | 8.0 | 65 | 0.3 | 0.5 |
| A unique index | 87 | 69 | 3.4 | 1.5 |

Thirty nights on 400 machines were [last run near 0.6.0](a-season-on-a-fleet.md). Their 43.5 billion rows took 158 s to index, 149 to sum and 262 to check.

## On one machine

| Median (range) of three | Bulkhead, s | PostgreSQL 18.6, s | Times as fast | Bulkhead, CPU s | PostgreSQL, CPU s |
|---|--:|--:|--:|--:|--:|
| A: 20 million rows | 1.84 (1.68 to 1.84) | 12.8 (11.5 to 13.1) | 7 | 31 | 137 |
| B: 20 million more | 1.81 (1.61 to 1.99) | 22.1 (22.0 to 23.3) | 12 | 31 | 234 |
| C: 40 million rows | 0.80 (0.80 to 0.89) | 13.5 (12.8 to 13.5) | 17 | 13 | 78 |

The replicas share one disk, which sets the pace: reading the files takes 0.5 s, and the disk then needs 1.15 s for the three copies. CHECK TABLE takes 1.1 to 1.3 s.
A night that outgrows memory costs more: 60 million rows take 8.8 s and 157 CPU s on nodes of 640 MiB.
With nights of 12 million rows, `on_duplicate` with 2% re-sent takes 1.2 times as long as B, `replace_where` 2.3, and a night's DELETE 0.6 by key.

| A, by `test/shapes/run.sh` | Median s |
|---|--:|
| 8 million rows, in each of six formats | 0.8 to 0.9 |
| 1.5 million with 60 more columns | 0.9 |
| 1.5 million of free text | 1.1 if run first; 2.2 after ten imports, when the disk slows |
| 2 million in 40,000 files | 0.5 (0.5 to 1.2) |
| 100 rows | 0.09 |

The virtual machine has 32 AMD EPYC cores, and runs three nodes and three metas. A night is 8,000 cached CSV files. One untimed run went first.
PostgreSQL ran in turn with it, on like files. It keeps one copy, loads over 16 `COPY` connections with `wal_level=minimal`, builds its indexes
afterwards in parallel (for B it drops them first), and ends with a checkpoint. Counts and sums matched in every run.

## Batches and a season

```sh
bulkhead bench season --nights 21 --rows 10000000 --files 2000 --batches 500
```

That plays [a night on a table of 200 million rows](../docs/bench-command.md#a-season), beside five batches of 100 to 100,000 rows, 2,000 reads and 2,000 writes a second.
Everything is timed from when it was due, and the writes have 128 connections, so they queue once they take over 64 ms.
The machine is the one above. The table has one run, whose sums and CHECK TABLE passed. In brackets is one of 0.5.0, from another time.

| s | The job | 99% of batches | Of reads | Of inserts |
|---|--:|--:|--:|--:|
| No job | | 0.4 (0.3) | 0.1 (0.1) | 2.0 (1.2) |
| A night of 10 million rows | 2.7 (3.6) | 0.4 (3.8) | 0.1 (0.3) | 3.1 (4.2) |
| Its corrections | 0.9 (3.9) | 0.4 (4.2) | 0.1 (0.1) | 3.6 (6.3) |
| The oldest night's expiry | 3.9 (9.5) | 0.7 (9.7) | 0.1 (0.1) | 20 (4.5) |
| A unique index | 24 (23) | 3.1 (23) | 2.5 (0.1) | 20 (6.1) |

On a smaller table the writes keep up. The next table has three runs of each release, in turn, with `--nights 5 --rows 8000000`.

| 99% of inserts on 32 million rows, ms | 0.5.0 | 0.6.0 |
|---|--:|--:|
| No job | 124 to 1,518 | 29 to 36 |
| The night | 159 to 1,042 | 96 to 558 |
| Its corrections | 196 to 3,847 | 37 to 110 |
| The expiry | 309 to 3,739 | 71 to 77 |
| The index | 521 to 10,162 | 45 to 232 |

With `--overlap --reads 0 --writes 0`, the night took 1.75 s beside the index build, against 1.0 to 1.3 alone. 99% of batches took 0.6 s during the night, and 3.2 s over the whole build. That is one run.
The disk takes 1.7 GB/s after a rest, and only 300 MB/s after some gigabytes. It slowed during that build, which took 19 s.

A load costs the nodes about 4 ms of CPU for each shard that it reaches, plus 7 µs a row. The batches of [one tick](../docs/architecture.md#ticks) share the cost for each shard. Five batches a second take about 6% of each node's core.

| 5 million rows in four shards; one run on a busy machine | As 50,000 batches | Loaded at once |
|---|--:|--:|
| Size in `information_schema`, MB | 262 | 211 |
| Median read by primary key, ms | 1.08 | 1.15 |
| By unique key | 1.28 | 1.19 |
| Twenty rows of a customer | 8.3 | 7.2 |
| Two sums over all rows | 140 | 149 |

## Large queries

| On 40 million shipments, s | Bulkhead, two runs | PostgreSQL 18.6, one run |
|---|--:|--:|
| Totals by day and status | 0.76, 1.00 | 10.60 |
| Totals for each of a million customers | 2.18, 2.35 | 13.24 |
| A sum of ROUND by status | 0.49, 0.55 | 1.67 |
| Duplicate tracking numbers | 2.68, 2.94 | 9.70 |
| COUNT(DISTINCT) of 40 million values | 2.24, 2.80 | 21.75 |
| A join to a million customers | 1.86, 2.53 | 6.34 |
| A join to 4 million payments | 1.02, 1.08 | 5.50 |
| ROW_NUMBER over a night | 2.24, 2.93 | 7.42 |
| The 100 largest charges | 0.43, 0.62 | 1.39 |
| 10,485 rows of one customer, through an index | 0.15, 0.15 | 0.05 |
| All 22 of TPC-H's queries, at scale factor 1 | 4.6, 5.1 | 12.6 |

Over 15 such billing queries, Bulkhead was 4.1 and 4.9 times as fast by geometric mean. Only the read through an index, whose figures are from later runs, was slower. All answers agreed.
On three nodes of 256 MiB, the search for duplicates in a table of two columns took 1.3 to 1.6 s for 12 million rows, and 7.1 to 7.3 s for 120 million. The nodes peaked at 210 and 214 MiB.

Three nodes of 2 GiB with three replicas, and PostgreSQL with one copy, each had the same eight cores of a busy machine, at different times. PostgreSQL had 3 GB of shared buffers, 256 MB of
`work_mem`, seven parallel workers, and one index on `lineitem` beside the primary keys. Times are those of the command-line clients, whose start takes 0.06 and 0.01 s. A query under 2 s counts with the least of three tries.

## Small statements

| sysbench, transactions a second | |
|---|--:|
| `oltp_point_select` | 17,600 to 23,400 |
| `oltp_insert` | 1,960 to 3,000 |
| `oltp_read_write`, with Pareto keys (0.6.0) | 100 to 111 |
| `oltp_write_only`, with Pareto keys (0.6.0) | 254 to 322 |

Three nodes and three metas shared eight idle cores, with 32 clients and 200,000 rows, or 500,000 in the last two. These are the ranges of three runs.
`oltp_read_write` has about 75 retries for 100 commits. `oltp_write_only` has 1, because writers of a hot row wait their turn. On twelve idle nodes a lone read costs 2.5 ms of CPU in all, and an insert 11.

## A client's own files

| One CSV file, least of three, by `test/shapes/local.sh` | 4 million rows in 509 MB, s | 100 rows, s |
|---|--:|--:|
| `bulkhead import`, from a shared folder | 1.04 | 0.22 |
| `bulkhead import --local` | 2.16 | 0.19 |
| LOAD DATA, from the `mysql` client | 2.87 | 0.17 |

Three nodes and the client ran on eight cores of a busy machine. Sending takes one core of one node, so it gets no faster on a larger cluster.

## Several tables

| The same rows into each of two tables, by `test/shapes/tables.sh` | 2 million rows, s | CPU s | 100 rows, s |
|---|--:|--:|--:|
| Two imports in turn | 1.04 | 7.9 | 0.21 |
| Two imports side by side | 0.81 | 7.1 | 0.16 |
| One import with ALSO INTO | 0.86 | 7.9 | 0.16 |

These are medians of 5 runs, and of 15 for the small input. Three nodes ran on a busy machine.

## Lakes and Avro

| The same rows, least of three | CPU ns a row | 2 million rows, s | 100 rows, s |
|---|--:|--:|--:|
| 20 Parquet files, by a wildcard | 1,770 | 1.29 | 0.21 |
| A Delta table of those files | 1,750 | 0.94 | 0.23 |
| An Iceberg table of 20 files | 1,730 | 0.98 | 0.25 |
| One Avro file, with deflate | 3,030 | 3.10 | 0.22 |

The rows are those of `bulkhead bench data`, as deltalake, PyIceberg and fastavro write them. Three nodes ran on eight cores of an overloaded machine, so only the CPU times compare well.

## SET and WHERE

| Least of four, by `test/shapes/transforms.sh 2000000 80 4` | CPU ns a row | 2 million rows, s | 100 rows, s |
|---|--:|--:|--:|
| No expression | 2,350 | 0.95 | 0.18 |
| A constant | 2,130 | 0.72 | 0.17 |
| `@weight_kg / 1000` | 2,260 | 0.69 | 0.17 |
| `CONCAT('n-', LOWER(TRIM(@invoice_ref)))` | 2,450 | 0.76 | 0.16 |
| `WHERE status <> 'TEST'` | 2,080 | 0.59 | 0.17 |
| A function with [no shortcut](../docs/transforming.md#expressions) | 3,140 | 0.86 | 0.18 |

Three nodes ran on ten cores of the same machine while it was busy with other work. So differences of a tenth in CPU time, and of a third in wall time, are noise.

## Under steady expiry

`test/ageing/steady.py` keeps 90 nights on one node, and then again and again imports one and deletes the oldest by date. The second column adds `--random-key --late`, so its nights are not retired.
Each is one run with one replica, on an overloaded machine. [The journal](prints-and-unmerged-nights.md) has more.

| | Rising ids | Random keys and late rows |
|---|--:|--:|
| CPU for a night, its expiry and all upkeep, in first imports | 2.3 | 8.2 |
| kB for a cold read by tracking number and by customer | 32 and 342 | 63 and 468 |

A DELETE that retires a clean night costs about 20 ns of CPU a row. One that must search seven nights for late rows costs about 1,000, and the UNDO of an import 600. Beside statements, upkeep takes 0.16 to 0.24 of a core.
With three replicas, CHECK TABLE takes 410 to 490 ns a row on fresh nights. After `bench season` it takes 790 to 1,250, since replicas that have merged batches differently must be decoded to be compared.

Long merges wait for jobs. On three nodes of one core, 30 nights of 1.2 million rows sent back to back took 0.6 s each at first, and 0.7 s at the end.
`bench season --nights 100 --rows 1700000`, with a batch every 2 s, ended with right sums on one node of 256 MiB, a thirtieth of its table. But [that is too little](../docs/known-issues.md#heavy-load): its last nights took 3.2 s against 1.9, and four times the CPU.

## Backups and exports

| 20 million rows | Seconds | CPU s | Written |
|---|--:|--:|--:|
| Import, and its third index | 4.4 + 1.1 | 29.9 + 7.0 | |
| Full backup | 1.4 | 7.1 | 508 MiB |
| Restore, with all three indexes | 4.6 | 30.9 | |
| Export as CSV | 2.6 | 12.7 | 2.4 GiB |
| Export as Parquet | 2.0 | 12.0 | 1.3 GiB |

This is one run of `test/backup/time.sh 20000000 --memory 512MiB`, with three nodes on eight cores of a busy machine.
With 200 million rows on 32 idle cores and nodes of 4 GiB, the exports took 44 and 11 s. DuckDB's sums of all exports equalled the table's.
A second such run kept all folders in memory, since the disk slows after some gigabytes. The import and its third index took 18.8 and 2.8 s, the backup 3.1, and the restore 24.2.
[The journal](backups.md#a-hundred-nights) has incremental backups and undo.

## Migrations

Three nodes of 1 GiB shared 32 idle cores, and held 60 million rows that `bulkhead bench data` made. These are the ranges of three runs of each release, in turn.

| | 0.5.0 | 0.6.0 |
|---|--:|--:|
| Importing the rows, s | 5.9 to 9.5 | 6.7 to 8.2 |
| MODIFY … NOT NULL, s | | 0.50 to 0.55 |

Index builds were timed on 200 million rows and with the default memory. A build writes 7 GB, so the slow ones are those in which the disk had used up its burst.
The two releases ran at different times. 0.6.0's first row is one run of `bulkhead bench run --rows 100000000`.

| | 0.5.0 | 0.6.0 |
|---|--:|--:|
| A unique index, just after the imports, s | 3.8 to 6.0 | 5.0 |
| A second one, s | 4.1 to 7.1 | 3.8 to 4.2 |
| The same, CPU s | 71 to 86 | 90 to 96 |
| Peak extra disk, over the index's final size | 1.0 | 1.0 |
| Extra CPU with all members killed after 70% to 80% of that time, their start included | 81% to 139% | 0% to 15% |

On 6 million rows and a busy machine, a CHECK of comparisons and arithmetic took a tenth of the import's CPU. One that needs other functions takes about as much as the import.

On 5 million rows, three nodes of 256 MiB and a busy machine, a DELETE of 500,000 duplicates by ROW_NUMBER took 9 s in one run. An UPDATE of a million rows by a join took 34 s. More nodes do little for these, since every changed row passes through one.

## Rewrites

`test/rewrite/time.sh 40000000 --memory 1GiB` ran once on three nodes and 32 cores, whose host had other work. No member passed 913 MiB.

| | Seconds | CPU s |
|---|--:|--:|
| Importing the rows, and then their third index | 6.4 and 1.1 | 154 and 22 |
| FORCE | 5.8 | 127 |
| Another DECIMAL scale | 12.7 | 149 |
| Another primary key | 6.6 | 163 |
| Another collation for every text | 7.4 | 180 |

In 15 more runs of FORCE or another scale, seven took 4.9 to 6.4 s and eight 11.5 to 17.3 s. In the slow ones the shared disk seems to have stalled. A backfill writes as much, and may meet the same.

Beside two batches, 500 writes and 500 reads a second, another scale for 40 million rows took 6.3 to 7.4 s in three runs, where importing them alone took 4.0 to 4.4 s.
No write took over 0.31 s meanwhile, and no batch over 0.45 s. That was `bulkhead bench season --nights 5 --rows 10000000 --alter …`, with 4 GiB a node.
A cluster that its writes already saturate takes far longer: see [the journal](online-rewrites.md).

A [backfill](../docs/rewrites.md#backfills) of a new column in those 40 million rows took 5.8 to 6.1 s in three runs with 1 GiB a node, where their import took 4.2 to 4.4 s. No member passed 942 MiB.
With `--update "status = LOWER(origin)"` in that season, one took 9.7 s in each of three runs. The longest write took 0.28, 0.52 and 0.83 s, and the longest batch 0.33 to 0.87 s.

`test/rewrite/grow.py 200` grew three nodes to 200 processes on that machine, and spread 2 million rows over 800 shards in 7.7 s while a node was killed.
In its one run no statement failed, no write took over 0.52 s, and no batch over 1.6 s.

## Sizing

- A night takes about 43 bytes a row on each of three replicas.
- Its keys are checked against all that is stored. A year of nights on a one-core node (1.4 billion keys, cold cache) adds 1.9 s and 2.3 GB of reads.
- Changing imported rows one by one rewrites their pages. For many, use [a job](../docs/corrections.md).

[The benchmark command](../docs/bench-command.md) repeats these jobs on your machines. The journal has every run, for [one machine](one-machine.md) and [fleets](measurements-0.4.md).
