# The later import wins

## The problem

A removal took whatever it found when it finally read. In 0.6.0 a DELETE that had waited removed a batch that was confirmed after it was sent. 0.7.0 held such batches up instead, and still lost them wherever a statement had no place in the queue: behind a migration, on a paused node, or when `fixes` took a joined table's key for the target's. No queue can avoid both faults. The removal must know which rows are not its own.

So each removal has a *line*, and a row is *later* if an import with a higher ticket brought it.

## How to tell a later row

| Option | Outcome |
|---|---|
| Look at the version of a row's newest entry | Rejected by the design's model: a transaction's UPDATE of an imported row hides the import, and 29 of 3,375 histories lose a row. |
| Walk back through the row's versions, past updates | The design's choice, and what 0.7.0's `CheckUnloaded` did for one case. Not built. |
| A hidden column, `ticket`, that imports set and updates keep | Chosen. |

The walk needs no stored change, but it needs much else. The table's safe point must be held at every line, or merges erase the versions. A rewrite gives every row a new version, so its swap must wait for every job with a line. A group has one version for several tickets, so its members must be told apart by their keys. A version says when a load was published, not when it was sent, so shards need a list of the loads that don't count. An UPDATE of the primary key ends the trail. And each of three scanners (the gateway's, the nodes' and the workers') would need the walk.

The column has none of these. `ticket <= line` is one more part of a `Matcher`, so jobs, backfills and the writers' check of a running job agree by construction, and runs are skipped by their bounds. The reload guard needed hidden columns anyway. The costs are a column that is constant in each load, and that an index cannot cover a statement which hides rows.

A statement's first try reads at its line, so it has no filter and costs what it did.

## Where the design was wrong or silent

**Hiding later rows from subqueries can remove too much.** `DELETE … WHERE parent NOT IN (SELECT id FROM t)` removes the children of a parent that a later import has only replaced. Neither serial order does that. Not to hide them is wrong too: `night < (SELECT MAX(night) FROM t)` would take the newest night that the statement was meant to keep.

| Option for a reference that only reads the target | Outcome |
|---|---|
| Read it at the first snapshot, as PostgreSQL does after a wait | Misses the job for which the statement waited, and any write since. |
| 1213 at a replaced row | A long removal of duplicates would never end beside corrections. |
| Show the row's earlier version | Exact, but needs a second scan merged into each index's order. |
| Show a later row if the table had its key at the line | Chosen. It costs a lookup for each later row that is read, in batches. |

Other tables are read as they are, for the same reason.

**Some statements cannot leave a row out.** A REPLACE or an upsert that skipped a later row would confirm a write that never happened. A transaction under REPEATABLE READ or SERIALIZABLE would afterwards read rows that its DELETE had not seen. These get 1213, from one check where a stored row is changed. The job of a SERIALIZABLE statement looks through the table's changes since its line, and is published only if no load has come since it last looked.

**LOAD DATA may run as a transaction,** for instance behind a waiting migration, which is just when a DELETE waits too. Its rows need a ticket. A timestamp will not do, since a line is rounded up to the end of its revision: the load keeps its tried job's ticket, or takes a number by one write to the catalog. I first took that to be enough. The model test then showed a waiting TRUNCATE removing such a load's rows, so it now waits for those, and for a removal that may take a row in its way. It was in no queue, so a later `replace_where` did not wait for it: see [a-write-keeps-its-place.md](a-write-keeps-its-place.md).

## Who waits

An import waits for a removal only if that may take a stored row with one of its keys. A draft asks as its keys are checked, and only if a removal is ahead of it. A plain import has such a row only if it is about to fail with 1062, so it asks then, and batches pay nothing.

One gap is left on purpose. A DELETE or an UPDATE has a ticket only once it has met a job's rows or become a job, and takes a new one if the workers' job fails. An import with `on_duplicate = 'skip'` that comes before that skips a row which then goes. No imported row is lost, and for those rows the outcome is that of the import coming first. [A later entry](a-write-keeps-its-place.md) closes a part of this gap, and shows that the rest is wrong all the same.

## Size alone chooses a job

A DELETE asked once, after 30 ms, whether its table was busy, and if so went on row by row. On one machine, an expiry of 1.5 million rows that followed a correction took 8.9 s beside batches, against 0.5 s alone.

A single threshold was the first idea. At 10,000 rows, a DELETE that takes a second would wait for a night's correction. At 100,000, those in between would lose their job, which is the quicker way. So there are two: a job is tried from the first, and waits its turn from the second. The price is half a second and a failed job in the list, where 0.7.0 had looked first.

My wrong guess: that a turned-away job's transaction needed no more care. It could starve, and had no way back to a job. It now tries once more.
