# Changefeeds

Billing could not learn what had changed. `loaded_at > last` missed a night that a batch had overtaken, and a join with AS OF scanned the table twice.
Imported rows pass through no log, and a retired night has no deletions, so there is no stream of rows to tap. There are only snapshots.

## Choices

Only the chosen designs were built, unless a commit is named.

**A step is the difference of two snapshots.** Incremental backups already find the keys that have a newer version, retired ones included, and count them twice.
But a key that was written need not have changed: a correction sends most of its rows unchanged, and a night may come and go between two steps. So each such key's earlier row is looked up and compared.
A merge with the earlier snapshot would have read every night of a table with random keys. The lookups go by the union filters instead, and a load's entry that has no other version under it needs none, since a load adds only free keys.
Both shortcuts can err only towards a needless row. Nothing is left out without a lookup.

**A step is no job.** A job brings takeovers and a checkpoint, but also four writes to the catalog, a session on each node and a line of history, 17,000 times a day. The feed's owner has an epoch already,
so it uses the scheduler directly, and a step costs two writes. A long one saves its finished shards every 5 s.

**The shard decides whether its part is small.** Asking for sizes first would read every small change twice. A shard instead sends up to its share of 128 MiB to the owner, and writes its own files beyond that.
The first version (`0acd9c63`) let that first pass ignore statements and the rate limit until its buffer was full. A night that is loaded again unchanged never fills it, and took 14 s of CPU in that way. Now what it has read counts too.

**What a lost node writes late.** An export's retry replaces a file by its like, which is not enough here: a successor may take another snapshot, and replicas cut the same rows into other row groups.

| Option | Why not |
|---|---|
| `_SUCCESS` as the commit point, created only if absent | Some stores ignore the condition, and the catalog would have to learn the outcome from a folder that readers may empty. |
| Fix the snapshot first, and make the bytes repeat | A value that no file can hold would stop the feed for ever, and two releases would have to compress alike. |
| **New names for each try, the catalog decides, and `_SUCCESS` copies its decision** | Strays have to be swept, and readers must go by the list. |

I first took a plain PUT of the marker to be safe, since all owners write the same bytes. That forgets a feed that is dropped, and whose folder is emptied and used again. The marker is now also conditional, and is read back.

**A row is its values by column name.** Counting only ADD COLUMN with a default as a change looked cheaper. But a column that is dropped, and added again as NULL a step later, would then leave its old values with the reader.

**A feed stops at its table's end.** It reads the log of the table's definitions, and does not compare then with now, so it notices a table that was renamed and renamed back. It also lets a last step end just before a TRUNCATE,
and lets `ignore_migrations` step over a rewrite exactly, with no comparison. The write that swaps a rewrite in extends the feed's pin.

I first judged a change of primary key by the stored keys alone. A model that had not written the feed showed that readers then kept old rows for good: after FLOAT to DOUBLE, after a key column's new name,
and under `ignore_migrations` after a BINARY was padded or a VARCHAR cut. A key must also stay the same as a reader sees it.

**An idle feed asks no shard.** Each timestamp already says which of 256 slots have had commits. That only puts a look off, and for at most a minute, so a wrong hint could delay a change but not lose it.

## Figures

Two runs of each, the first at `0acd9c63`, on eight cores of a busy machine, so go by the CPU time. Three nodes, 48 shards, versitygw, and nights of three million shipments. CPU is that of all members.

| Step, as CSV | Wall, s | CPU, s | Files |
|---|--:|--:|--:|
| An EXPORT of one night, to compare | 0.78, 0.87 | 3.4, 3.3 | 48 |
| The initial scan of it | 0.90, 1.06 | 4.1, 4.2 | 48 |
| A second night | 1.02, 1.22 | 4.9, 5.9 | 48 |
| 100 rows of the six million | 0.07, 0.07 | 0.09, 0.09 | 1 |
| 30,000 rows, spread evenly | 0.19, 0.19 | 0.61, 0.66 | 1 |
| A night replaced by itself, in which 15,000 rows differ | 1.93, 2.35 | 14.0, 16.7 | 1 |
| A night's expiry | 1.34, 1.37 | 2.1, 2.3 | 3 |
| ADD COLUMN of NULLs | 0.08, 0.08 | 0.08, 0.12 | 0 |
| A rewrite that changes nothing | 1.37, 1.07 | 7.7, 6.7 | 0 |
| ADD COLUMN with a default | 2.66, 1.94 | 14.4, 10.0 | 48 |

With four writers and a step every 5 s, 99% of 3,638 inserts were readable after 5.0 s on 16 nodes with 1,200 shards, and each step was one file. A step of 100 rows took 0.14 s there, and 0.6 s of CPU, since it asks every shard.
On three nodes with a night's import in the middle of 45 s, 99% of 4,715 took 7.9 s, and the slowest 8.2 s. Changes that follow a night wait for its step.
An idle feed's CPU time was lost in the noise. On the virtual clock it adds three packets to each look.

## Not done

A night's step goes row by row, and an export by column. Shards send their small changes to one node, so at over about a million rows a step each writes a file of its own. Nothing was timed on a fleet.
