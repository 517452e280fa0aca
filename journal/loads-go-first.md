# Loads go before migrations

## The problem

On 200 million rows and 32 cores, a night that arrived during an index build took 4 to 10 times its time alone, and batches waited up to 17 s.
I expected to find it short of cores, or queued at the fence. A season at 93a980fa, with `/proc` sampled each second, showed neither:

| | |
|---|---|
| The night | 8.0 s, against 1.2 alone. It waited 0.3 s for its claim, and 57% of its time for the replicas' disks. |
| Busy cores | 1 to 20 of 32 |
| The disk | 200 to 500 MB/s in most seconds. It takes 1.7 GB/s after a rest, and drops to about 300 MB/s after some gigabytes. |
| One node's CPU for five seconds | Merges 8.1 s, the night's reading 2.5, all sorting and writing 1.8, checks of keys 0.3 |

So three writers shared a disk that had used up its burst: the night, two slices, and the merges of the earlier nights.
On one-core nodes the same three share the core. A node also divides its sort memory equally between all sorts, so two slices can make the night spill.

## The designs

| Design | Outcome |
|---|---|
| The coordinator starts no slice while a night runs | Not built. A slice takes 20 s on a fleet, which is a whole night. |
| Go by the catalog's list of jobs, as CHECK TABLE does between its pieces | Not built. A build would rest for a night that only waits for a slow store, a rate limit or a rival. |
| Every step of a migration rests for seven eighths of the time (9652f3dc) | A call that rests keeps its share of the sort memory for the whole night. |
| **New calls wait, and those under way run on for 3 s (bf20f3c8)** | Chosen. Only a longer call rests inside. |

On three one-core nodes of 256 MiB with 30 million rows, the night took 6.0 s with the third design and 2.2 with the fourth, against 1.2 to 1.6 alone.
Those are single runs on shared cores, and merges had learnt to wait for jobs in between (d00a6f2c). So they don't show what the change gains by itself.
An earlier run of the third design shared its three cores with two test suites, at a load average of over 200. Its build changed coordinator several times, and 167 batches failed. Its logs were not kept.

A strict priority would starve a rewrite, which must copy whatever the loads add. So a node has an allowance of a minute, which refills at an eighth of the time.
Under loads that never stop, a migration then gets nearly the half that it had before.

## What went wrong

- A rest inside `yield.Pause` was charged as work to the bucket that bulk work shares beside statements, so it would have slowed the night. `yield.WithRest` leaves it out.
- At first any load made any migration rest. Under `bulk_rate_limit` no import counts as a batch, and the independent checker then met a small rewrite that ran for 199 s, with a silent gap of 42 s.
  Both jobs must now have moved 16 MiB on the node (4da15d29, 886998e0).

## Batches behind the disk's queue

With no statements, each node kept 32 MiB of staged files at the device. At 300 MB/s three such queues take a third of a second, a sync passes them two or three times, and a batch needs about ten syncs.

| Design | Outcome |
|---|---|
| Shorten the queue until a write takes 20 ms (4139c102) | It also holds for a job alone. The main job's index took 0.87, 0.90 and 0.73 s, against 0.73, 0.81 and 0.77 without it. Batches still waited 6 s once the disk was slow. |
| **Follow the time of jobs' appends to the log, with a target of 40 ms (d6dc6e8f)** | Chosen. It is the rule that statements already had, with 5 ms. It also sees what flushes and merges queue. |

## Figures

`bench season --nights 21 --rows 10000000 --files 2000 --batches 250 --quiet 3s --overlap --reads 0 --writes 0` ran once at each stage, on 32 idle cores. Each was stopped before its closing sums.
The later two also have merges that wait for jobs, and cheaper batches. The last has links that no longer hold up a shard's log. No change was timed alone at this size.

| s | 93a980fa | About 07911e8d | 87303de2 |
|---|--:|--:|--:|
| The night before, alone | 1.22 | 1.12 | 1.26 |
| The night, beside the build and batches | 8.00 | 1.56 | 1.75 |
| Its corrections | 11.1 | 1.3 | 1.9 |
| The index | 24.3 | 20.3 | 18.6 |
| 99% of batches, during the night | 10.8 | 0.6 | 0.6 |
| During the whole build | 9.7 | 6.1 | 3.2 |

**The batches' goal of 2 s is missed once the disk has slowed.** In the last run a small sync by another process took at most 0.2 s, so the disk's queue no longer explains it.
The two slowest batches spent 2.3 and 2.8 s in their build phase. My guess is that their replica was waiting for a slice's files, ahead of them in its log, and that another checked their keys only after `catchUpPatience`, which is 2 s.
One season of 40 million rows on eight busy cores logged those waits, and showed none of that kind. Its disk was not the limit.

A job alone still keeps the deep queue. At acdf6199 an import of 100 million rows claimed its table a second time with no fault, and took 33 s where the next took 17. Its host was contended, so the cause is unknown.
If it is a log write that waited 3 s behind that queue, the first design with a longer target would prevent it.
