# Index builds that let imports in, and keep their progress

## The problem

In 0.5.0 a build held its table from start to end. A night that arrived during a build of 200 million rows took 67 s in place of 2.
A full restart at 80% cost 57% to 80% more CPU, and the peak of disk use was 4.3 times the index.

## The designs

| | Each slice claims the table | No slice claims it (chosen, f16f0081) |
|---|---|---|
| An import waits for | One slice, so slices must take seconds | Nothing |
| Slices in a build of 8 minutes | About 160, whose runs overlap, so every replica merges the index twice | 8, which starts no merge |
| A slice's version | A load's. It raises `LastLoad`, from which writers must be exempted. | A commit's: the last timestamp before the write that began the slice |
| Duplicates | Every slice, prewrite and deletion compares owners | One count at the end |

The first design was reasoned about and not built. Two other things were dropped on the way:

- **A load's version for a slice that holds no claim.** A later import lets a replica take the slice for settled and merge it, while an
  open writer does not see it yet. Replicas would then answer that writer's prewrite differently.
- **Digests in the final check.** This was built first, with CHECK TABLE's code. On 16 million rows it took 2.3 s after 1.9 s of slices,
  and the build's CPU went from 9.0 to 17.2 s.

## Why a count is enough

The count misses a fault only if the index has a stale entry to make up for a missing one. No schedule gives a stale entry:

1. A slice's entries are verified by digest against the rows at its version, and have that version.
2. The version is taken while no load holds the table. So whatever changes one of those rows later has a higher version.
3. Every such writer or load knows the index, and deletes the row's key in it without looking. That hides all older entries of the key.
4. The deletion cannot be collected before the slice is linked: the job holds the safe point, and then the prepared slice does.

So each visible entry belongs to a row, a row has at most one, and equal counts mean that each row has its own. The simulation decides by
counts as the product does, and then compares every published index with its model, entry by entry. It also fails if a count differs although
no two rows ever shared a value. The rows `no-turn-for-a-step`, `no-slice-holds-safe-point` and `no-recent-slice-kept-back` take out 2 and 4.
A bug in a writer or a merge that left one stale and one missing entry would pass the count. CHECK TABLE would find it.

## Figures

| Unique index, three nodes | 0.5.0 | Two or more slices, counted by a scan |
|---|--:|--:|
| 40 million rows, 32 idle cores, three runs: seconds | 0.83 to 0.89 | 1.41 to 1.51 |
| The same: CPU seconds | 16.1 | 22.8 to 24.7 |
| 16 million rows, ten busy cores, one run: CPU seconds | 9.0 | 10.5, and 20 in runs beside other heavy work |
| The same: CPU in the next four seconds | 1.0 | 3.3, probably for union filters |

That is 1.74 times the time, against a goal of 1.2. Two changes followed. A build that should take under a second is one slice, and
runs that don't overlap are counted from their heads. A larger build still merges its slices' keys once to count them.

| 8 million rows; three nodes with one core, one shard and 256 MiB each; a crowded machine | 0.5.0 | Sliced |
|---|--:|--:|
| CPU seconds | 5.9, 6.6 | 7.1, 8.5, 10.7, 12.1 |
| Peak extra disk over the index's final size | 1.5, 1.6 | 1.0 to 1.2 |
| CPU seconds with all members killed at 74% to 86%, less their start | 11.8 | 8.4, 11.3 |

The sliced build's spread is too wide to show whether a restart costs under 10%.

## Three times slower on a fleet

On 24 one-core machines, an index on 270 million rows took 24 to 26 s and 370 CPU s, against 8.1 s and 94 in 0.5.0. Later slices took twice as long as the first.
Three nodes with one core each and 24 million rows showed part of it: 11.6 and 13.1 CPU s against 5.6 to 6.9.

| Cause | Change | Gain by itself |
|---|---|---|
| A slice begins in the middle of a page. A worker whose first batch had under eight rows learnt no shape for its keys, and then every shard sorted them as text. With 48 workers that hits about every second slice. | First the partitioner held back such a batch (684ca511). The sort now rewrites an odd part (40322e72), which also serves imports, so the first fix went. | 11.6 to 13.1 CPU s became 7.5 to 8.3, with the first fix |
| Each replica made the union filter again as slices came: 13% of the fleet's profile | No union covers the slices of a running build, and afterwards they count as one load. | Not timed: the small build has too few slices for a union |
| Each slice costs the fleet about 0.6 s of waiting | Slices take at least 4 s, and a build that should be shorter and fits in memory is one slice. | Not timed. Such a build now loses all its work to a restart. |

At 7c004974, on 60 million rows and 32 idle cores, the median build took 1.4 times 0.5.0's time and 1.2 times its CPU: [the figures](measurements-0.6.md#migrations). So the goal of 1.2 times the time is still missed.
The kills there came after 80% of the time, which is probably in the last slice or the count, so a kill in the middle of a slice may cost more. It has not been timed on a fleet again.

The count at the end is 17% of what is left. Half of it unpacks keys, so counting hashes in place of merging would save about 5%, and was not built.
Cutting slices by the entry's key would need no count, but each slice would read the whole table.

## Two slices at a time

The roofline is the build's CPU over the cores: about 71 CPU s for 200 million rows in 0.5.0, or 2.2 s on 32 cores. 0.5.0 takes 3.8 s at best, since 48 shards fill 30 slots in two uneven waves, twice.
A sliced build had those idle ends, and a wait for disks and logs, in each slice. On 96 one-core machines the nodes were idle for 31% of it.

| Design | |
|---|---|
| One version for all slices | It needs no catalog write between them, but holds the safe point for the whole build. Not built. |
| Slices by the entry's shard, from one scan kept on disk | Runs would not overlap, so the count would be free. But it writes and syncs twice the index as scratch. Not built. |
| Only the next slice's scan runs ahead | It hides a third of the work. Not built. |
| The next slice does all but stage its files (chosen, d6017ed8) | Shards still see one slice at a time. A fault costs up to two. |

The next slice's version lies in the current step's record, so pausing or failing drops both. The row `no-turn-for-the-next-slice` shows that it may not be taken under a load that holds the table.

On 24 million rows, three nodes of 512 MiB and eight crowded cores, where 0.5.0 with 2 GiB takes 6.0 to 7.4 CPU s:

| Change | Gain by itself, from profiles of one run |
|---|---|
| A slice is never widened to 4 s. One of seven ranges had spilled to disk. | About 3.5 of 12.0 CPU s |
| Slices no longer count their rows again. The closing count is an independent witness of all their scans, and the search after a failure still counts. | 0.8 CPU s |
| The closing count puts hashes in a set, a page at a time, in place of merging keys. I had guessed 5%. | 1.45 CPU s became 0.57 |
| All three and the overlap | 12.7 and 12.9 CPU s became 7.2 |

An early form of d6017ed8, whose count took 0.9 CPU s in that profile, ran against 0.5.0 on an otherwise idle 32-core machine. There were three nodes and 200 million rows, and three runs of each in turn:

| | 0.5.0 | Two slices at a time |
|---|---|---|
| The first unique index, seconds after the imports, s | 6.0, 3.8, 4.0 | 10.7, 5.9, 12.3 |
| The second, s | 4.1, 5.7, 7.1 | 4.4, 4.3, 3.9 |
| The second, CPU s | 86, 71, 71 | 94, 87, 83 |
| Extra CPU with all members killed after 80% of that time, their start included | 81%, 88%, 139% | 18%, 13%, 3% |
| Peak extra disk over the index's size | 1.00 | 1.00 |

The slow builds of both had idle processors, so they probably waited for the disk, which had just taken the table. That is a guess: **the first build was slower than 0.5.0's in every pair.**
A script also walked the data folders during it, to find the peak. The closing count took 0.7 to 1.1 s of the second.
A later run, with a sync before each build, was void: its host gave the machine about half of the CPU time that it asked for.

On a large fleet a slice costs the coordinator about 3 ms a shard. So a build has slices only if each of eight would take longer than 0.1 s, plus that, plus 30 ms a node, or if its entries would spill.
No fleet has been timed with that rule for this entry.

## Far more rows than memory

These came from reading the path for 400 one-core nodes of 4 GiB with 110 million rows each. On nine such machines, beside traffic and with a zone lost, the slices had taken 260 s and the count 437 s. A compaction in a loop ran beside that count.

| Fault | Change | Gain by itself |
|---|---|---|
| A slice of under 22 s was widened to two or three ranges, whose sorts would all have spilled. | Memory bounds the width too (0c882e53). | Not timed |
| Two slices halved each other's sort memory. | They share one sort for each core, if more would spill (bf20f3c8). | Not timed |
| The scheduler took a slice that waited to stage for overdue after 4 to 6 s, and built its shards again. | That wait does not count (2d2e4394). | Shown in virtual time only |
| A lost zone's nodes owned a third of the shards in all later slices. | Each slice deals them out anew (8008646f). | Not timed |
| One batch made the count read every row. | Runs that overlap no other are counted by their heads (3b6dbd32). | On 200 million rows it took 0.6 s in one run, and 0.6 to 2.0 in three before. |
| The count reads backwards, for which the kernel reads nothing ahead. | It asks for 1 MiB at a time (07911e8d). | 8 million cold entries: 1.4 to 1.7 s became 0.2 to 0.9, and 0.47 CPU s became 0.20 |
| A fault cost up to two slices. | The next begins only once three quarters of the shards have (b063df14). | Five kills of a build of 30 million rows cost 22% to 53%, against -2% to 70%. Starting was 20% of that. The machine was too busy to tell more. |

With all of these, and that compaction mended, the build on the nine machines took 271 s in place of 698. **The count still took 67 s of that**, and has not been profiled there.

One fear was wrong. With 3,200 shards a part has about a hundred entries, but a build forced to such parts still cost only 0.27 µs a row.

At 87303de2, on 200 million rows and 32 idle cores, three builds took 3.8 to 4.2 s and 90 to 96 CPU s. Three more had all members killed, and cost 15%, 0% and 14% more, of which 6% to 9% went on starting them.
The kills came after 70% to 80% of that time, but after only a quarter to a half of the CPU, probably because the disk had slowed. So the goal of 10% is still missed.

The slow first builds were the disk's. It takes 1.7 GB/s after a rest, and about 300 MB/s after some gigabytes. Three copies of the index are 7 GB.
At 93a980fa the same build took 5.1, 9.3 and 14.3 s when run three times in a row, and merges of the nights were using the disk up before the first. Those now wait for jobs (d00a6f2c).
At acdf6199 a build just after two imports of 100 million rows took 5.0 s, in one run on a contended host. 0.5.0 did not run in turn, so that does not prove the goal.
The main job's plan took 0.01 s in eleven runs out of eleven. It took 0.1 to 0.4 s only just after an expiry or on many runs, probably because its survey waits for the shard's link.

## A lost shard

A long build first waited for a shard that had lost its majority. That broke the fourth promise, by which a job ends in two minutes and frees its table.

| Design | Why not |
|---|---|
| Abort, and lose the slices | Hours of work for an outage of a minute |
| Pause the job, and give its client an error | The job has neither resumed nor aborted, and its reservation holds up migrations. |
| Abort, and leave the slices to an heir (chosen, fbd857c6) | |

The failed job is an ordinary one, so no client or checker needed a new state. An unfinished unique index refuses writes, so a write that meets the heir's cancels it, as a migration does.

## What went wrong

- Each step took its turn at the end of the queue. Beside five batches a second, a build of 63 million rows took 50 s in place of 6. Steps now go to the front.
- An import trusted the unfinished unique index to notice a night that came twice, though the build had not read the first copy (fbd7f9d7).
- The simulation found that a merge refuses two slices with different owners for one key. It now keeps the newer, as readers do.
- With one link cut, a small build took 10 to 43 s. Suspending the unreachable node was not enough, and neither were wider slices. Timing every attempt showed two more causes.
  The replica on the near side of the cut has no leader, and held up each round until it was overtaken a second later. And a follower that answered a link for its leader made the router forget its detour, which cost 3 s a slice.
  With both fixed (fbbebc93), 24 runs beside other load took 4 to 15 s.

## A build that waited for the imports beside it

In one fault trial a build runs under `bulk_rate_limit` while its coordinator keeps crashing, and a night and two small imports arrive. It must end within 47 s of the fault, and alone it takes 16.
It took 57 to 60 s. 60ea8f93 blamed the rule that no index is published under an import, and eased the trial. That commit is reverted, since the rule was only one of three causes.

| Change, each on top of the last | Seconds, one run each |
|---|--:|
| None | 57 |
| A long import reads its files before it claims the table | 54 |
| Jobs take turns at the limit, where tasks did. Those without a claim get a quarter of a turn. | 59 |
| Under a limit, one job's tasks hold at most a quarter of the working memory | 22 |

The night's tasks had held all of a node's memory while they waited for the limit, so no other job's work got as far as the limit. An import of 100 KB took 12 s.

Two other designs were not built. Publishing under an import that writes the index would break the fence's rule. Taking the table back from such an import would break the third promise.
So a build's end still waits for an import that has read all its input, and for one that came before the build had claimed the table.

## Left open

- Rows that are loaded into a range before its slice get their entry twice, until a merge.
- A build that finds a duplicate sorts the whole table once more to list them all, which needs 0.5.0's scratch space.

## Against 0.5.0 on an idle sandbox

`631bd75e` and `0592e59` ran the main job in turn, three times each, with seed 827. Other work shared the host in the later runs, which slowed both. Seconds:

| | `0592e59` | `631bd75e` |
|---|---|---|
| First night | 1.76, 1.79, 2.80 | 1.69, 2.29, 2.33 |
| Second night | 1.74, 1.83, 2.92 | 1.80, 2.61, 2.30 |
| Index build | 0.80, 0.83, 1.38 | 1.10, 1.88, 1.58 |
| Sums | 1.35 to 2.92 | 0.20 to 0.41 |

The nights show no gain within that noise. The build is slower in every pair, and misses its goal of 1.2 times the old time.
