# Running filters and aggregates on the nodes

The filters are still as described here. [Stages](large-queries.md) have replaced the aggregates and the ranking.

## Problem

Every load is checked by `SELECT COUNT(*), SUM(charge), SUM(customer_id), SUM(CRC32(tracking_number))`. With all rows
pulled through one gateway, that took 47 s and 9 GB for 40 million rows (01e5c9d). The engine's SUM also adds in floating point.

## Options

Figures are for three nodes on one 32-core machine, with a load average of 60 to 100 from other work.

| Option | Result |
|---|---|
| Send SQL text, and plan it again on each node | Not built. An expression's text loses its types and bound values. |
| An expression language of our own | Not built. It would be a second definition of SQL's comparisons and conversions. |
| Send the tree by operator name, and rebuild it from the engine's operators (6f223dd) | The checksum: 1.3 to 1.7 s, 19 CPU-s. A count under two comparisons: 3.3 s, 48 CPU-s. |
| The same, but a column against a constant is compared as stored | That count: 0.44 s, 8 CPU-s. 49 ns a row against 669 in `BenchmarkAggregate`. Chosen. |

The shortcut applies only if the engine agrees that the constant, converted to the column's type, is unchanged. A seeded
test compares 600 random conditions, through indexes and on the nodes, with the engine's filtering of a plain scan.

The plan is matched when it is executed, not by an analyzer rule. The analyzer has fixed rule lists for simple SELECT,
UPDATE and DELETE, which skip added rules. The price is that EXPLAIN doesn't show what was pushed down.

## Filters without an aggregate

These merged a node's shards in key order on one goroutine. Now, from a scan's second round on, each shard fills its share of the page
on its own, and the node keeps what lies below the key that all have reached. Keys are spread by hash, so little is thrown away, and the
order is kept. The first round stays on one goroutine, because a lookup by index would pay for a filter compiled for each shard.

| 40 million rows, three runs | bd53d07, load 20 to 65 | After, load 30 to 150 |
|---|---|---|
| `invoice_ref = 'x'` | 6.5 to 6.6 s | 0.8 to 0.9 s |
| `invoice_ref LIKE '%99999%'`, now also matched as stored | 17.6 to 19.7 s | 0.8 to 0.9 s |

The later runs also unpack only the columns that they read. `COUNT(*) … WHERE DATE(shipped_at) >= '2026-01-01'` still took 25 to 29 s then.
As a range of the column it takes 0.7 to 1.0 s.

## ORDER BY with LIMIT, and DISTINCT

Timing everyday statements showed these to be the worst: each brought all rows to one gateway. For ORDER BY, the nodes now return the
keys of their first rows, and the engine sorts just those rows. Equal rows go by their keys, so pages fit together. It travels as an aggregate with
an operator that 0.2.0 lacks, since an unknown field alone would be overlooked: beside nodes of 0.2.0 the engine sorted, and the answers were the same.
A threshold taken from a sample needs no new request, but a column that rises with the key defeats it. Not built.

DISTINCT is a GROUP BY, and each COUNT(DISTINCT) one more, by its columns too. The price is that `SELECT DISTINCT … LIMIT` no longer stops early.

| 20 million rows, three nodes | 0.2.0, one run, load 60 to 200 | After, three runs, load 40 |
|---|---|---|
| `COUNT(DISTINCT origin)` | 60 s, 42 CPU-s | 0.34 to 0.35 s, 3.3 CPU-s |
| `SELECT DISTINCT status` | 47 s, 37 CPU-s | 0.34 to 0.37 s, 3.4 CPU-s |
| `ORDER BY charge DESC LIMIT 10` | 72 s, 50 CPU-s | 0.30 to 0.32 s, 2.9 CPU-s |
| The same by a column with a padded collation | stopped at 100 s | 0.71 to 0.74 s, 7.9 CPU-s |
| `(customer_id, shipped_at) > (…)` in that order, `LIMIT 10` | stopped at 100 s | 0.03 to 0.04 s |
| `SUM(CASE WHEN status = … THEN 1 ELSE 0 END)` | 38 s, 53 CPU-s | 0.30 to 0.32 s, 3.1 CPU-s |
| `COUNT(*) … WHERE origin IN (…)` | 1.0 s, 11 CPU-s | 0.29 to 0.32 s, 2.8 CPU-s |

## What failed

- The first version pushed nothing that had a `COUNT(*)`. The engine writes it as a literal whose Go type is not the one
  that its SQL type names, and the literal was refused. Every test passed, because the fallback gives the same answers.
  The gateway now counts the rows that it fetches, and a test asserts that count for each kind of query.
- The comparison test's first reference hid a condition inside `IF(RAND() < 2, …)`. That did not keep it off the nodes.
- An index range took the engine's word for its bounds, which it had rounded to the column's type. Ranges are now only a
  superset, and the filter is always checked.

## Left

A dump is bound by one gateway goroutine, which boxes and prints every value: about 2.5 µs of CPU a row, with no single cause in the profile.
A 1,000-row INSERT takes about 50 ms of the gateway's CPU, spread over the engine's parser, analyzer and row loop.
Past 16,384 groups the gateway still does the work: `COUNT(DISTINCT customer_id)` over 20 million rows took 31 s in 0.2.0, and goes the same way now.
