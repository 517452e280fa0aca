# CHECK TABLE on a large table

## Problem

On 10.5 billion rows, with a zone away, CHECK TABLE had not ended after 150 s. It showed no progress, a fault cost it whole shards, and it took 800 ns of CPU a row.

## Design (`17b3cd38`)

**A node that is away.** Replicas were compared by their stored bytes only if all three answered. Otherwise the other two decoded every entry. A majority with equal bytes now does, and the absent one is named as before.
This cause was found by reading. The fleet's run was not repeated.

**Pieces.** A replica cuts a large shard into ranges of about 8 million entries, by the heads of its runs. Digests add up in any order, so any replica can check any range, and a fault costs only those under way.
Cutting by the sizes of files, as an index build does, would take a bisection over thousands of runs for each bound.

**Not a job.** A job would outlast the client's own node, and show in SHOW IMPORT JOBS. But that client has then lost its answer, and a check that went on from an old snapshot would say less than a new one.
So the progress is in SHOW PROCESSLIST. It leaves out the comparison of replicas, which runs beside it.

**Imports.** A check holds nothing that an import needs, but it shares the cores. Each piece first waits up to 10 s for a large import to end. What that gains an import was not measured.

## Speed

The goal of 400 ns a row is missed. This is a profile of 40 million rows in 100 nights, on one node, before the change.

| Step | ns a row |
|---|--:|
| Merging and hashing the entries of two indexes | 298 |
| Asking the union filters for every key | 162 |
| Deriving and hashing what the rows call for | 100 |
| Reading the rows, and counting them apart | 75 |
| Hashing the stored bytes; the collector | 28; 40 |
| All | 705 |

The filters are now asked a whole segment at a time, which took that step from 23% of the profile to 15%. Whole runs took from 700 to 880 ns before and after, by the machine's load.

Finding equal keys by a hash table, and not by a merge, should save about 100 ns more. It was not built: the check would no longer read as a query does. Even with no merge at all, the other steps add up to about 400.
