# One filter for many runs

## Problem

[With a year stored](conflict-check.md#a-year-of-nights), a node's night of 3.75 million keys read 3.9 GB, and 10,000 keys read 3.5 GB. Night 365 should take at most 1.5 times night 1.

A perfect filter of b bits for N stored keys, with a read of 4 KiB for each false hit of m keys, costs N·b/8 + 4096·m/2^b bytes. For this night the least is 1.3 GB, at b = 6.
A small import needs one block for each key: 41 MB.

## Options

| Option | Why not, or why |
|---|---|
| Smaller filters in each run | A key still reads a block in each of 15 runs. Not built. |
| Merge to fewer runs | A merge costs 900 ns a key, and a filter about 90. Not built. |
| One Bloom filter, changed in place | It must be sized ahead, and a crash may leave it denying keys. Not built. |
| One list of 14-bit fingerprints | 2.8 GB a night. With fewer bits, each false hit asks ten runs. Not built. |
| **Fingerprints in two planes of a byte, in files beside the store** (`e6c4ab4`) | A night streams one plane, 11.3 bits a key. It is derived data, so older formats gain too and a damaged file is dropped. |

Long stretches are read past the page cache, at 0.06 s of CPU a GB, where filling it took 0.7 to 3. Single blocks are asked for 256 ahead, at 9 µs each, where one at a time took 200.

## Result

One node with 8 shards and 3,000 MiB on a quiet machine, at `266491a`. Real imports stored 1,365 million random tracking numbers as the primary key, in the shape that merging leaves:
five loads of 64 nights, five of 8 and four of 1. Two unions covered all but the last two. The old rows had only the key, to fit the disk, and the other ten columns were then added.
Each run starts from a copy, drops the store's pages with `fadvise`, and times a whole IMPORT of `bench data`'s rows. The members ran on one core.

| Seconds | Empty table | A year, unions removed | A year |
|---|--:|--:|--:|
| 3,750,000 rows | 2.30, 2.23, 2.23 | 8.39 (3,827 MB) | 4.50, 3.95, 4.17 (2,331 MB) |
| 10,000 rows | 0.14 | 2.70 (3,432 MB) | 0.36, 0.33, 0.32 (154 MB) |
| 3,750,000 rows on 8 cores | 0.55 | | 1.42 |

**The target is missed: 1.9 times on one core, from 3.8, and 2.6 on eight.** A year adds 1.9 s. The standard table, with three indexes, takes 3.0 s when empty, so there it would be about 1.6.
On 24 machines the same share of a night takes 25 s, but no year was run there.

One core never waits for the disk. By a profile at a quarter of the size, the added CPU is about:

| Probing and sorting probes | Decoding the staged keys | Reading and checksums | Second planes | Uncovered runs and false hits |
|--:|--:|--:|--:|--:|
| 30% | 20% | 20% | 15% | 10% |

Eight cores wait for the disk, which gives 3 GB a second. Even the least possible 1.3 GB takes 0.4 s there, most of a first night.

## What failed

- **Reading ahead while the job encodes** was the second design. A separate process on the same cores asked the kernel for the first planes as the import began.
  One core took 4.73 s against 4.17, since filling the cache costs more than the waiting that it hides. Eight took 1.26 against 1.42. It needs 2 GB of free memory, and was not built in.
- Probes were first chained by block, and looked their hashes up. The streamed blocks had emptied the cache, so each probe missed twice.
  Sorting them, and taking staged keys by the page, took the check from 0.96 to 0.39 s of CPU at a quarter of the size, on a busy machine (`0e8898c`).
- A run's id is not its identity: a later merge may use it again. So a run's head now has the sum of its hashes.

## The price

Unions took 3.6 GB beside 9.0 of runs. Making one of 1.29 billion keys took about 110 s on one core, in the background, on each replica.
A new one is due at four uncovered runs, and absorbs those up to four times its size. In `TestAYearOfLoadsIsRewrittenSeldomAndStaysShallow` a key then enters 9.2 unions in a year,
and a check asks 3.3 filters on average and 6 at most. That is 0.8 µs a key on each of three replicas, so a cluster spends more CPU than its imports save. It buys time.

## Naming the lane (`f972b669`)

With [windows](ageing.md), 100 nights are 12 to 16 lanes, where 0.5.0 had about five. A cold read by tracking number fetched 172 kB against 60, nearly all of it filters.

| Option | Verdict |
|---|---|
| Ask the union first, and then the runs' filters | It helps only for keys that are absent. |
| Smaller filters in each run | Fewer bytes, but as many reads. Not built. |
| A third plane, with each key's lane | A third more disk. Not built. |
| **Add the lane's number to the key's byte in the second plane** | No room at all. |

With 16 lanes, 16 times as many absent keys pass. But each then costs one lane and not 16, so nothing is lost. The read now fetches 34 kB (`4e0a0b3c`). The unions of 0.5.0 still serve, as one group.

## Making them for less

Asking each new block for all its keys took a third of the time, since finding a bucket among a block's bits takes a branch that is often guessed wrong. The block is now decoded once.

| A union absorbs those up to | Unions that a key enters in a year | Filters that a check asks: mean, most |
|---|--:|--:|
| Four times its size | 8.6 | 3.3, 6 |
| **Twice, and any beyond six** (`d26b0ea4`) | 5.4 | 3.8, 7 |
| Its own size | 3.8 | 4.6, 9 |

## A night that was deleted

All of its keys pass every filter, and each was then looked up in all runs: 28 µs or more. Undoing a DELETE of 400,000 rows took 23 s of CPU, or 31 times their import, and importing them again goes the same way.
The prober now keeps the newest entry that it has met, and drops the key if that is a deletion (`6fc21ad1`). The undo took 1.85 s, or 2.1 imports. With a random key it took 4.3 imports. Undoing an import took 0.4.

It still asked the unions for every key, and read the old window's pages. It now asks the deletions first, and then no older run for the keys that those have (`2db5920c`).
For 500,000 rows that took the undo from 1.3 or 1.8 s of CPU to 0.76, or 1.1 first imports. With a random key it fell from 4.8 or 5.2 s to 2.35, and to 1.6 once the old rows were read past the cache, or about 1.8 first imports. Each is one run.

## What is left

- Hashes from the builder would save decoding the staged keys.
- The scrub doesn't read unions. Every use checks its blocks, and CHECK TABLE asks them for every key.
