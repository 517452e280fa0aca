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

## What went wrong

- Each step took its turn at the end of the queue. Beside five batches a second, a build of 63 million rows took 50 s in place of 6. Steps now go to the front.
- An import trusted the unfinished unique index to notice a night that came twice, though the build had not read the first copy (fbd7f9d7).
- The simulation found that a merge refuses two slices with different owners for one key. It now keeps the newer, as readers do.
- With one link cut, each slice waited 4 s for the same unreachable node. Suspending that node took a small build from 27 to 39 s down to 6 s.

## Left open

- Rows that are loaded into a range before its slice get their entry twice, until a merge.
- A build that finds a duplicate sorts the whole table once more to list them all, which needs 0.5.0's scratch space.
- A slice begins only between two loads, so a build stands still during a night.
