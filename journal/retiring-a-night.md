# Retiring a night

## Problem

Expiring a night wrote a deletion for each entry of each index, shuffled those as an import does, and later purged them against every filter of the table.
That cost more than importing the night: 197 s on 400 machines, and about 3,700 ns a row with three replicas. [Ageing](ageing.md) had concluded that no tuning of that design comes below 2.35 first imports a night.

The night to expire is not clean. A hundredth of it was corrected, rows were updated or deleted one by one, some are late, and an index was built since.

## What should the tombstone name?

Only the last of these was built, so the others have no numbers. Each was followed through on paper against that night.

| Option | What it handles | Why not, or why |
|---|---|---|
| A load, in the catalog | Any primary key, and it needs no scan | Every reader, snapshot, backup and undo would have to learn a second source of truth. It also has all the troubles of the next. |
| A load's version, at each shard | The same. Snapshots, AS OF and the order of linking come with the load that carries it. | An index that was built since has the versions of its slices, and so needs a deletion for each row of the night. Runs that 0.7.0 merged have lost their versions, each replica in its own way. A row that a statement has updated keeps its other entries in the load, and once its old version is collected nothing says so. |
| The import's ticket, stored in every entry | Any key, later indexes, and all of a day's batches in one interval | It changes every entry's bytes, and what the owner of a unique entry is. One surviving row still needs an exception. It could use the same readers, since it is one more ranked field. |
| Deletions that are made on demand from the retired pages, as one more lane | No reader would change | Wrong for a unique index: the deletion of a dead entry's key would also end another row's newer entry. |
| **Ranges of the primary key, at each shard** | Every entry already holds that key. So corrections, single writes, slices, plain entries and any release's merged runs need no thought. | It does nothing for random or text keys. |

Rows that stay within a range could be copied forward. But writers are not kept off them, so a copy could bring an old unique value back, and failing the job for that would let one hot row starve it.
A hole in the range needs no copy, and no guard. Its price is that a run with a hole is masked and shrunk, where one without is dropped unread.

A range is only safe if every row in it meets the condition. Bounds of runs cannot show that once a night has late rows, and say nothing of plain entries. So every shard reads the condition's columns in the range,
with the same matcher as before. That is a scan, but of one or two columns, and it gives the exact count.

## What follows from it

- A packed entry that is retired can be skipped, but a plain one must read as a tombstone. A unique value that passes from one row to another in one commit leaves no tombstone between the two entries.
- A prewrite must get the same answer on a replica that has purged and on one that has not. So it sees every retired entry, and takes it for a load's deletion.
- Incremental backups, rewrites and undos read changes. They get each retired key as deleted at the retirement's version, and so still pay for each row.
- A load that wants a key of a doomed row used to find the removal among the staged deletions. It now probes the store for entries that the removal would retire.
- The purge waits for unpacked deletions that are older. An entry of such a load stands in for a tombstone, so deleting it could uncover another row's.
- A build's slice may get entries for doomed rows at a later version than the job's. So nothing is retired while an index is being built.

## Figures

These are one node's CPU for each row of a night of 2 million, in four shards. The table had three nights and three indexes, and a fourth was built after the undo. The machine had five times more work than cores,
so the ratios say more than the times. Nothing was measured on a fleet.

| ns a row | `e9b9f73c`, two runs |
|---|--:|
| An import | 1,085 to 1,530 |
| UNDO of an import | 645, 580 |
| DELETE by date | 165, 175 |
| `replace_where` of a night | 3,295, 3,140 |
| All upkeep in the next 20 to 25 s, which purged all three | 460, 575 |

In a profile of that upkeep the purges were at most 35 ns a row, for the three together. The rest was the collector, and making union filters anew.
A third of the DELETE is its two counts. The goal of 100 ns in all is missed on this machine.

## Wrong guesses

- A cursor and its count must show the same entries, also those that a skipping scan shows only so that it can yield. They differed on a page whose first entry is retired. The shard's model found that at once, and the cluster's did not.
- `replace_where` seemed done once the old night's runs were left out. But an index that was built since holds the night in slices that are only partly retired, so each new key was found there and looked up: 1,400 of 3,140 ns a row.
- An undo was first verified against the rows with the import's ticket. A row that a user has deleted and put back has none, and is still the undo's to take.

## What is left

[A later entry](expiry-by-heads.md) takes up the first two.

- Random and text keys, and batches whose ids lie among rows that stay, still get deletions. A ticket in every entry is the way to cover them.
- A DELETE reads its stretch three times: once to judge it, and twice to count it.
- An undo still compares each row with what the import left.
- The purge reads all of an index's plain entries, however few are retired.
