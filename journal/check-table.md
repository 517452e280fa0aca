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

The goal is 400 ns of CPU a row. The table had 40 million rows in 100 nights, on one node of 256 MiB. The machine had three to six times more work than cores, and each figure is one run.

| ns a row | Rising ids | A random primary key |
|---|--:|--:|
| `3ddbd9a1` | 980 | 1,910 |
| [Merging by column](merging-by-column.md), and summing columns where it had hashed joined entries (`516037b5`) | 567, from a cold cache | 844 cold, 719 warm |
| Reading runs from their own files (`3c7efe7e`) | | 663 |
| Asking the union filters in the same pass, a block at a time (`1806ef84`) | 295, and 286 cold | |

At the end of a run of `test/ageing/steady.py`, with masks and deletions waiting, it took 265 and 511. On 160 million rows with rising ids, from a cold cache, it took 259.
One run with a random key took 1,890 at `6fc21ad1`, with eight times more work than cores and a quarter of it in the collector. A small node has since run half as many pieces at once.

**The roofline**, by estimate. A row has 50 stored bytes. Copying them from the page cache and checking them takes about 15 ns, and they are read between two and three times: to check, to recount the rows and to compare replicas.
Decoding nine columns takes about 40, and two filters 15. That is about 100 ns on an idle core. Ordering the entries of two indexes, which only serves to find equal keys, and spelling the tracking numbers as INSERT does, add about 80.

| Option | Verdict |
|---|---|
| Find equal keys by a hash table, with no merge | It would save about a tenth. But the check would no longer read as a query does. The recount works that way, and so is an independent witness. |
| Spell keys with the loads' vector code | About a tenth too. Not built, since the check shares no derivation with a load. |
| Decode all of a union's segment, and ask it for each key as that comes | 2.5 MB missed the cache: 65 ns a key, against 70 before. The hashes now wait by block, and take about 10. |

A wrong guess: the last version of this page said that the other steps add up to 400 even with no merge. Most of those costs were also the price of going entry by entry.

## Slower than 0.5.0 on a fleet

On 24 one-core machines the check took 15.7 s, against 9.3 in 0.5.0. Six node processes with `GOMAXPROCS=1` showed the same, with 15 million rows and three indexes. Each line is one run.

| | Seconds | User CPU s | Kernel CPU s | Page faults |
|---|--:|--:|--:|--:|
| 0.5.0 | 1.6 | 8.4 | 1.0 | 117,000 |
| `3ddbd9a1` | 3.0 | 9.4 | 6.7 | 394,000 |
| `1806ef84` | 1.2 | 5.0 | 2.0 | 450,000 |
| `bd7ecebc` | 1.4 | 4.9 | 1.0 | 108,000 |

Replicas are compared by hashing each run's own file, past all caches. Since imports share a table, every run has a stamp, in a second small file. So no file was all of a run any more, and all three replicas
were read through Pebble, with a fresh buffer for each block. Nothing failed, and no test noticed. One does now. On 24 machines the check has since taken 7.7 s, against 11.4 in 0.5.0.

## After a season

On the same fleet it took 77 s once the table had taken batches. Each replica merges those at its own moments, so no index was stored alike, and all three decoded everything entry by entry.
Three nodes showed the same with 10 million rows after `bench season`. Each change was run in turn with the first line, on the folder of one season.

| | CPU s |
|---|--:|
| `e33e2a35` | 28.8, 27.8 |
| A second round that decodes only the runs in which the replicas differ (`cab60198`) | 19.1 |
| Digesting by column where that fails (`352b2d56`) | 14.6 |

The first change was expected to remove nearly all of it. But most indexes still went the long way, probably since a merge had taken the nights together with whichever batches were there.

## In no order (`5e8c3297`)

Ordering and gathering entries were a quarter of such a check, and only served to find equal keys. A `Sifter` keeps one page of each lane open, always leaves the one that ends first, and finds equal keys by their hashes.
This reverses the verdict above. The check no longer reads as a query does, but it thereby shares less with the index build that it checks. The recount still goes backwards, with other code and another hash.

Replicas now first compare the heads of their runs. They hash the bytes of those that all have, and sift the others, so no run is read both ways.

| Other option | Verdict |
|---|---|
| Add up every entry with its version, lane by lane | Cheaper still, but a settled merge gives each replica other versions. Leaving those out would miss a merge that lifts an old value above its update. Not built. |
| Store that sum in a merged run's head | It has the same gap. Not built. |

| CPU ns a row | Before | After |
|---|--:|--:|
| After a season: three replicas, four indexes, three checks of one folder | 990 to 1,080 | 620 to 760 |
| Another season, at `0530e441` | | 710, 820 |
| 30 nights back to back, four indexes, one of three nodes away | 770 | 290 |
| 100 nights on one node, with rising ids | 261 | 173 to 230 |
| The same with a random key | 508 | 300 to 485 |

The 485 is from the end of a whole run of `steady.py`, as the 508 is, so a random key does not reliably meet the goal.
Sifting at first missed a key that one run has twice, which ordering had found where runs overlap (`1bd37b6d`).

The third line also gains from [merges that wait](ageing.md#nights-back-to-back), since the replicas were then still alike.

## What is left

**After a season the goal of 400 is missed.** The comparison is 43% of that check, and the rest alone takes about 400. Replicas would keep equal bytes if the leader logged which loads a large merge takes.
