# Prints of keys, and nights that are never merged

## The problem

With 90 nights kept, each replica merged every unique index and read all its keys again for each larger [union filter](union-filters.md). Such a filter kept too little of a hash to be made from smaller ones.
The merges only served to keep the lanes few, and they put every night into a window from which its expiry had to be masked out.

## The filter (`408f55e3`)

| Option | Verdict |
|---|---|
| Keep the old format, and only stop merging | Every absorption still decodes and hashes the runs. Not built. |
| Lay each night's buckets side by side, by copying bytes | A prototype made a filter in 8 ns a key. But a check compares with every stored print, 2.2 ns each, so old tables would need a second format. Not built in. |
| Segments by key, with bounds that later nights inherit | It needs no reading ahead, but keys that drift would crowd into few segments. Not built. |
| **One list in the order of the hashes, 38 bits of each and its run** | Chosen. A key costs one bucket in each filter, and filters merge with no key. |

`BenchmarkNights` has a fleet's shard, with 470,000 keys a night. On a machine with twice as much work as cores it took 25 ns a key to make a filter from hashes, 27 to absorb one, and 92 to ask one of 32 nights. A key takes 3.04 bytes.
Reading each block back is a third of the first two. I had estimated 8 to 12 ns for a pass, and so first planned to absorb at twice the size. At four times, a key is written 4.4 times in a year of merged nights, and five filters are asked.

The order of hashes has two costs. A chunk of sorted keys would read the whole filter, so a check hashes up to a million keys ahead, and decodes them twice. And CHECK TABLE must spill its hashes to stay linear.
A second plane, as before, would halve what a check reads, but pays only beyond about 100 nights in one file. So a check now reads 3 bytes a stored key, where it read 1.4.

## Not merging

A load stays apart if its index could hold no more than 128 such. That needs no count and no setting, and a table that keeps more nights merges them as before.
A run that lost an entry before it had a filter is merged too, since nothing else would ever cover it. That is how a new replica catches up.

What went wrong at first:

- **The old purge got dearer,** with random keys from 0.75 s a night to 1.07. Every key of the deleted night passed the filter, and was sought among the answers long after its run had been found. Forgetting that run took the search from 4.6 s to 1.0 in a profile of eight nights (`7bee6c8f`).
- **A read of one key took a place in 90 lanes.** Asking all filters first avoided that, but then even the latest rows read five blocks. Lanes now open as the read reaches them, newest first (`7bee6c8f`).
- **Forcing the smallest filters together** to keep six rewrote small batches 25 times. Taking whichever number grows most gives 8 to 11.

## The index by customer

It is still merged by eights and then by fours, since its reads open a page in every window. Those merges were 3% of a night's profile. Masking one retired night out of a window of 32 was 13%, since it reads the whole window.
So such masks wait for four nights, as the old purge does (`0deee09f`). Windows of eight would have gained the same, and slowed reads.

## Figures

A growing table, on an idle machine: `steady.py --kept 90 --together 30 --rows 300000 --memory 1GiB`, three runs of each in turn. These are CPU seconds a night. The runs were cut short before their expiry ended.

| | `c35dbc9c` | `0deee09f` |
|---|---|---|
| Rising ids: import, which includes upkeep beside it and other changes | 0.72, 0.61, 0.60 | 0.60, 0.56, 0.57 |
| Upkeep afterwards | 0.10, 0.08, 0.12 | 0.04, 0.05, 0.03 |
| Random keys: import | 0.95, 0.79, 0.99 | 0.74, 0.72, 0.70 |
| Upkeep afterwards | 0.33, 0.35, 0.17 | 0.08, 0.07, 0.04 |

Under expiry there is one run of each, side by side, on a machine with six to twelve times more work than cores. It has one replica, and 16 such nights with 90 kept. Upkeep includes the node's idling, about 0.1 s, and merges that were left from the filling.

| Rising ids | `c35dbc9c` | With prints and retirement | And masks every fourth night |
|---|--:|--:|--:|
| Import, expiry, upkeep: CPU s | 0.77, 0.47, 0.81 | 0.77, 0.26, 0.50 | 0.73, 0.27, 0.44 |
| In first imports | 3.8 | 2.5 | 2.3 |
| Disk at most, against that before the expiry, which has filters too | 1.07 | 1.04 | 1.04 |
| Cold reads by key, tracking number and customer: CPU ms | 6.8, 5.1, 12.6 | 3.8, 5.9, 13.6 | 3.2, 5.0, 15.0 |
| The same in kB | 165, 53, 350 | 26, 41, 373 | 26, 32, 342 |

**The goal of 1.5 is missed,** and three replicas would pay the upkeep three times. Checking the keys alone is a fifth of a first import.

With prints but before retirement, and on the same crowded machine:

| | `c35dbc9c` | Prints |
|---|--:|--:|
| Random keys and late rows, 90 nights of 160,000: import, expiry, upkeep | 0.65, 0.92, 1.55 | 0.64, 0.87, 0.90 |
| Its cold reads: CPU ms | 6.6, 6.5, 13.8 | 6.9, 8.9, 14.5 |
| The same in kB | 47, 47, 405 | 47, 63, 468 |
| 2,500 nights of 4,000 rows, which are merged as before: CPU ms | 4.2, 5.6, 17.7 | 5.9, 5.8, 15.2 |
| The same in kB | 43, 24, 332 | 41, 32, 322 |

So random keys still cost seven or eight first imports at that size, against a goal of 2. A cold read by unique key fetches a third more in both, probably since it asks more filters.

## What is left

- A scan of a range of a unique index, or of a random primary key, opens a page of each night: 90, where it opened about 15. That was not timed.
- Random keys are not retired, so their expiry still writes and purges a deletion for each entry.
- A load of many millions of keys on one shard reads the filters once for each million.
