# A backfill as a rewrite

## The problem

An UPDATE job held its rows still until it ended, so a backfill stopped every write. It also wrote a deletion beside each row and index entry. The goal is twice an import's time, with no write waiting over a second.

## Options

| Option | Outcome |
|---|---|
| In place (16dc7cfc) | Kept for an UPDATE of under half of a table, of its primary key, or of a table that has none |
| Commit one range at a time | Not built, since it is not atomic |
| In place, with unguarded files and a second load for the rows written meanwhile | Not built. Shards would have to publish two loads as one, and check unique keys across both. |
| **A rewrite whose passes apply SET** (cd3bdcd5) | Chosen. The catalog's rules and the shards' scans were there already. |

The price is a copy of the rows that are not picked, and a full backup afterwards. The statement also takes effect at its end, so it updates rows that were written while it ran.

## What it needed

- **Chance.** A pass finds a row's earlier copy by converting it again, and `SET token = UUID()` is a usual backfill. A traced table would have done, but leaves a dead column in every row, and could not count the changed rows.
  So each value is drawn from a 128-bit hash of the row's key and the job's secret. With 64 bits, two of 1.5 billion rows would share a UUID in 6% of backfills.
- **Undo.** A mistaken UPDATE of all rows is what UNDO is for, and a rewrite ended that. The new table keeps the old one's keys and shards, so a task compares the two. An earlier job's rows are found in the old table, and looked up in the new.
- **Counts.** A task that takes back an earlier copy counts its rows down, so the client's counts are those of the table at the swap.
- **No heir.** An UPDATE that was reported as failed must not take effect later.

## Measured

40 million shipments with three indexes, on three nodes of 1 GiB and 32 idle cores. The statement fills a new column. The two commits ran in turn.

| | In place (1e31c3cf) | As a rewrite (cd3bdcd5) |
|---|---|---|
| The import, s | 6.0, 4.3, 4.5 | 4.2, 4.4, 4.4 |
| The UPDATE, s | 30.4, 21.2, 20.5 | 5.8, 6.1, 6.1 |
| Its CPU, s | 494, 267, 299 | 123, 120, 115 |

In a season with two batches, 500 reads and 500 writes a second, and 4 GiB a node, an UPDATE of all rows took 9.7 s three times. That is 2.2 times an import that runs alone.
The longest write took 0.83, 0.52 and 0.28 s, and the longest batch 0.87, 0.33 and 0.37 s.

## A wrong answer on the way

The new tests found that any UPDATE job which set both a number and a text compared the text with numbers left in its scratch space. It counted unchanged rows as changed, and gave them a new ON UPDATE time (49317056).

## Left open

- The threshold of half is not tuned. By these figures a rewrite would be quicker from about a third.
- UUIDs and undos are slower. On 6 million rows and a busy machine, in one run, the import took 1.4 s, a backfill of UUIDs 4.3 s and its undo 8.1 s.
- An UPDATE with a join still passes through one node.
