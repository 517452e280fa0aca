# A job's rows from any query

## The problem

A job read one table, through expressions on one row. So a DELETE with ROW_NUMBER, an UPDATE with a join, and an INSERT of groups failed with 1197 past a transaction's limit.
CREATE TABLE … SELECT was refused. An UPDATE job also held its table alone, so imports waited for all of it.

## Options

| Option | Outcome |
|---|---|
| A job's tasks take their rows from the last stage of a large query | Not built. It scales with the fleet, but covers only queries that distribute whole, and a task that runs again must give the same rows. |
| Commit in several transactions | Not built, since it is not atomic. |
| **Run the statement as usual, write its changes to a file, and have a job commit the file** | Chosen, in 9457d774. It has the SQL of a transaction by construction, and tasks read the same bytes each time. Every changed row passes through one node. |

The job fails if a row that it removes was written after the statement's snapshot, as a commit would. CREATE TABLE … SELECT fills a hidden table, and one write names it.
UPDATE and INSERT jobs now share their table with imports, unless they give loaded rows other keys.

## What each change gained

Three nodes of 2 GiB on a crowded machine held 5 million shipments. Each figure is one run.

| | A DELETE of 500,000 rows by ROW_NUMBER | An UPDATE of a million rows by a join |
|---|--:|--:|
| At first | 41 s | 31 s |
| One cursor for a batch of keys (4dc59b9c) | 35 s, and CPU fell from 105 to 69 s | |
| Also only the wanted fields, and the query on all nodes (4dc59b9c, 206d93fd) | 27 s | 25 s |
| Divert after 50,000 rows, and not when the transaction is full (5ed5a41e), on nodes of **256 MiB** | 9.0 s, with a peak of 224 MiB | 34 s, and 234 MiB |

The last line has other nodes, so it does not show that change alone. The file and its job were guessed to be the cost. It was rather the fetch of each old row by its key, and the first try as a transaction.
Taking the old rows from the plan would save the fetch, but a plan's rows need not be whole or as stored.

CREATE TABLE … SELECT took 0.9 to 1.9 s for a copy, 1.4 to 1.8 s for 601,785 groups, and 5 to 6 s for a million rows of a join.

## An UPDATE of every row

On 40 million shipments, with imports of 1,000 rows beside it. All six members shared one disk with other work.

| | First run | Second run |
|---|--:|--:|
| Importing the rows, s (CPU s) | 9.5 (48) | 7.4 (51) |
| The UPDATE | 14.9 (88) | 21.2 (99) |
| Batches that took under 0.35 s | 11 of 13 | 16 of 17 |
| The others, s | 1.6, 3.5 | 11.4 |

The CPU is within the goal of twice an import's. **The time was not in the second run, and each run had a batch over the goal of two seconds.** No change here made the UPDATE itself quicker.
Stacks from the second run show that the batch waited for the meta's timestamps, and not for the table, while the builders waited for the disk. The likely cause is the metas' log on that disk. A run with separate disks would tell.

## Checks, and a bug

541 generated writes gave the same answers and rows as jobs and as transactions. For 1,318 generated queries, CREATE TABLE … SELECT stored what the SELECT gave. Those comparisons were run once, and are not in the suite.

An UPDATE job that changed the source of a generated key left no note in the table's history, so the file of those rows could load twice. 54d19435 fixed that.

The try as a transaction raises the AUTO_INCREMENT counter, so the job could generate an id that a later row gives. Later tries now begin with the first one's ids (b484b828).
REPLACE, IGNORE and upserts don't, since another writer may have taken such an id meanwhile.

## Left

- The client's node limits a job from a query to some tens of thousands of updated rows a second. Shards could fetch the old rows themselves, in the job.
- IGNORE, REPLACE, ON DUPLICATE KEY, locking reads, SERIALIZABLE and changes to two tables still get 1197.
- An UPDATE that changes keys, or a table without one, still makes imports wait.
