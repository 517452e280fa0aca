# Versions in merged runs

## Problem

A merge gave all its entries one version, so loads had to settle first. With a day of history, that takes a day. Meanwhile each batch of 1,024 entries a shard was one more run for every read.
Smaller ones were unpacked, to three times the room for good. Each small DELETE also left a run that lists what to purge, and arranging those is quadratic in their number.

## Options

| Where the versions go | Verdict |
|---|---|
| A record beside each page, as masks are | It could be dropped after a day with no rewrite. But each page would take a second seek, and collection would have two records to keep in step. Not built. |
| Positions in a list in the run's head | Fewest bits, but 50,000 versions would be in memory for each file of a merge. Not built. |
| **A sequence of integers before the page** (`2fcf93b5`) | One read. The page's integer coding drops a load's 20 zero bits. The versions stay until the next merge of settled runs. |

A run still has one entry of a key. If a key was loaded, deleted and loaded again, its older versions become plain entries, which the deletion's purge then removes.
Letting keys repeat within a page would have touched every reader.

Loads with deletions are not merged, since a deletion and an entry of one key then share a version. The smallest are unpacked instead. Their lists are merged, and keep the newest deletion of each key.

## What follows from it

- A copy now has the same key and version as its source. Readers pass over all copies but one, and collection erases every one.
- A cursor takes the entries that its snapshot does not see off each page, so whole pages can still be counted and passed on.
- A purge compares each entry's version with the deletion's. The clean point stays below the oldest deletion of a list.
- A list that the safe point has reached is no longer merged, or it might never be purged.

## Figures

`TestADayOfBatchesStaysPackedAndShallow` follows the rules with no files. At most 16 runs overlap after each round.

| A day of | Rewrites of an entry |
|---|--:|
| 1,440 like loads | 2.7 |
| 50,000 like loads, 30 in each round | 3.5 |
| 50,000 like loads, one in each round | 5.1 |
| 10,000 loads of 1 to 32,768 entries | 4.6; 7.7 if only neighbours in time may be merged |

The seeded model of runs passed with 150 seeds. It now also merges recent runs and lists, shrinks in place, and adds slices.

## What is left

- Loads with deletions and over a million entries on a shard stay two runs each until they are purged.
- Replicas merge batches at different moments, so a comparison must decode them more often.
