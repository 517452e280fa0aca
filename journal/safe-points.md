# A safe point for each table

## Problem

There was one safe point. A model's review showed what that cost: twenty imports of 150,000 rows took 12 MB, but 35 MB while a transaction was open on another table.
Loads that could not settle were unpacked from the seventeenth on, and nothing packed them again. Any job held all tables in the same way, and a backup would hold them for days.

## Design

| Part | Rule |
|---|---|
| The floor | It is the old safe point, below every transaction and job. It keeps etcd's history and the outcomes of transactions, which span tables. It follows a retention time of two minutes at most. |
| A table's safe point | It passes no job or pin on that table. The catalog stores a default and the few exceptions. |
| A transaction's pin | It names the tables used so far, and grows. A consistent snapshot holds all. |
| A copy | It holds all tables until its coordinator has named the source. So does one that 0.5.0 began. |
| A durable pin | It holds neither the floor nor etcd's history. It first copied its tables' definitions, which now come from [their log](the-past.md). |
| A shard | It has a garbage queue for each table, and raises a table's safe point only as far as it has something to collect. |

An old transaction that turns to another table is judged by the shards. If the table has not changed since the transaction began, they have not raised its safe point, and it reads on.
Otherwise it gets 1213. A shard remembers a dropped table's safe point until the floor has passed it, or such a reader would find the table empty.

## Rejected, without being built

| Option | Why not |
|---|---|
| A record of the old definition at every change of a table | Each publication changes the definition. Five batches a second would store about 1 GB a day, and DROP DATABASE would need room in a full catalog. Reads of the past have [a smaller form](the-past.md). |
| Tables' safe points in the shard's header | Each prepare rewrites the header, and under a pin of months it would grow with every TRUNCATE. |
| A batch from each table's queue in one Collect | A replica that replays 0.5.0's log after the upgrade must take the same entries as one that applied it before. So a Collect merges the queues, oldest first. |

Loads of 1,024 entries or more on a shard now stay packed however many wait. The price is that a read opens a page in each until they are merged.

The simulation holds the floor with a pin on another table, so that only the table's own safe point turns old readers and writers away.
