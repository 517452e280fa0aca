# How runs age

## Problem

A table that keeps 100 nights gains one and loses one each day. In 0.5.0 that cost 20 to 30 times the import, for three reasons.
A DELETE by date read every row. The purge rewrote a whole merged load to drop 1% of it. And a merge merged its runs three times, on one core.

## Method

`test/ageing/steady.py --rows 180000 --corrections` loads 100 nights into one node of 256 MiB with two shards. Each of 30 more nights is then imported,
corrects 1% of a night, and deletes the oldest day. The figures are the node's CPU, as means over those 30, from one run each on a machine that was heavily shared.
Two runs of nearly the same code differed by 6% to 20%. Every run ended with the right count and sum, and passed CHECK TABLE.

The nights are small, since disk space was short. So the table is only three times the memory, and a first night's import takes 0.45 to 0.5 s, or 2.6 µs a row.
Larger nights import at less than half of that, so the ratios below may flatter.

## Masks

Both designs must leave deleted entries in a merged run for a while. Keeping the runs of deletions would do that, but each is one more run for every read,
takes room of its own, and holds back the merging of all later loads. That form was not built.

Instead the purge turns deletions into a bit for each entry, and drops them at once. It finds the runs to mask by the bounds of their keys and by their filters.
Stopping the search once every deletion had found its entry would be faster. It was rejected, because a merge that is cut short leaves an entry in two runs.

## The trade-off

| CPU seconds a night | 0.5.0 | Merge by size, and keep masks until a rewrite pays (`e9ccff94`) | **Windows of time** |
|---|--:|--:|--:|
| Upkeep during the first 100 nights | 0.74 | 0.32 | 0.15 |
| Import | 0.56 | 0.58 | 0.55 |
| Correction | 0.32 | 0.31 | 0.25 |
| DELETE by date | 12.5 | 0.49 | 0.43 |
| Upkeep under expiry | 13.0 | 3.34 | 1.75 |
| Import, DELETE and upkeep, in first imports | 52 | 9.7 | 6.1 |
| MB written | 320 | 106 | 59 |
| Disk against the kept nights: mean, most | 1.02, 1.04 | 1.10, 1.15 | 1.03, 1.05 |
| Cold reads by id, tracking number and customer: CPU ms | 1.8, 2.7, 8.7 | 1.6, 2.5, 6.5 | 1.6, 2.7, 8.0 |
| The same in wall ms, which the machine's load disturbed | 3.0, 4.6, 13.0 | 6.1, 5.5, 12.5 | 2.9, 5.4, 18.1 |
| The same in kB read | 49, 144, 592 | 33, 113, 420 | 68, 187, 678 |
| Last night's sum by date and by id: CPU ms | 7,042, 78 | 79, 59 | 80, 58 |
| With `--random-key --late`: DELETE, upkeep | Not run | 5.48, 5.42 | 1.72, 3.25 |
| Its disk: mean, most | | 1.14, 1.22 | 1.06, 1.10 |
| Its cold reads: CPU ms | | 2.4, 3.5, 10.1 | 2.2, 3.1, 10.5 |

Without corrections the final code (`13c88de3`) took 0.51, 0.32 and 1.04 s for import, DELETE and upkeep: 4.3 first imports.

0.5.0 ran this DELETE as a transaction. At larger sizes it is a job, and the scan alone is the 7 s of the sum by date.

Windows were kept. With a random key they matter most, since a load of 64 merged nights has the oldest day in every page. Their price is that a read looks in more runs.

At first they also broke five bounds of `TestAYearOfLoadsIsRewrittenSeldomAndStaysShallow`: ten years were rewritten 3.6 times, and a year had 24 runs. Merging up to 16 neighbours once 14 windows overlap
(`4d1302b2`) meets all the bounds of 0.5.0 again, with 2.75 times and 22 runs. Widths of 12, 14, 20 and 24 each missed one or did no better. An index that has masks still merges eight, since a long window is copied more often while it empties.
That test has no masks, so a table that expires rows for ten years may still be rewritten 3.6 times.

## What each change gained

| Change | Before | After |
|---|--:|--:|
| Skipping (`2ef63f46`): last night's sum by date, CPU ms | 7,042 | 94 |
| Masks (`c4597378`): upkeep under expiry, s | 13.0 | 4.5 |
| Windows (`fdd71dfb`): the same | 4.5 | 2.5 |
| Merging by column, checked by digests (`0f489304`): `BenchmarkRewrite/merge`, ns a key | 1,057 | 577 |
| The same, with the next few commits: upkeep during the first 100 nights, s | 0.54 | 0.15 |
| Ending a flushed file at each index (`a072e80d`): MB written a night | 386 | 59 |

Asking the newest run first, and merging on several cores, were not measured by themselves.

## Wrong guesses

- Masks alone wrote more than 0.5.0: 414 MB a night. A flush put a few small records of three indexes into one file, which spanned all of the shard's runs, and Pebble compacted them all.
- Merging the three smallest neighbouring windows rewrote ten years 6.6 times. Merging the smallest eight loads, once windows had taken most of the 24 lanes, rewrote 50,000 small batches 45 times.
  Choosing whatever grows most gives 3.6 and 5.1.
- A merge's shorter slices seemed enough to rewrite a masked run under steady updates. On a slow disk collection spoilt even the shortest, which brought back
  [an old bug](bugs/steady-updates-starve-a-purge.md). Its test had been changed to rewrite only after the updates, and so missed that. Such a run is now shrunk in place, and the test is strict again.
- Pages from 0.3 cut a collated key at its first terminator byte, so the fields after it cannot be trusted for skipping.

## Skipping

Bounds are stored for runs only. A page is judged by decoding the one compared column. That needs no new record, works on old data at once, and picks out single rows:
with 1% of late rows, the bounds of almost every page would include the oldest day. It does read the page.

A skipped entry cannot uncover an older value, because a tombstone or a deletion always lies between the two, and those are never skipped. The seeded model in
`internal/storage/shard` fails at once if they are. A DELETE's recount skips alike, so it is no witness for the bounds. The read-back of each file checks those.

## Larger nights

These runs had 100 nights of 400,000 rows, on a machine with 3 to 15 times more work than cores. The same step's CPU time then varies by a third, so the shares of a profile say more than the totals.

**The purge** took 1.0 s of a night's 2.9, where a first import takes 0.65. Of that, 0.37 went to asking every unique filter, and 0.55 to decoding the oldest window. Neither shrinks with the night.

| Option | Verdict |
|---|---|
| Stop once every deletion has found its entry | An index build's slices and loads may hold the same entry in windows that are far apart. Not built. |
| Rule out runs by the bounds of the primary keys in their entries | Wrong while a failing build has two rows with one value, and no help with random keys. Not built. |
| Purge every fourth night, each load by itself | 4.0 s each time, so no gain. |
| **Purge every fourth night, like loads together** (`ca86aead`) | 2.0 s each time, or 0.5 a night. A read has up to three more runs of deletions, and masks must go four days sooner. |

**Reads backwards** (`7b082f50`) leave a run closed until its bounds say that its turn has come. By customer, that took a cold read from 595 to 438 kB, and from 5.8 to 3.7 ms of CPU.

| Cold reads after five nights of expiry: CPU ms, kB | By id | By tracking number | By customer |
|---|--:|--:|--:|
| 0.5.0 | 1.6, 32 | 3.3, 119 | 6.4, 393 |
| `7b082f50` | 1.6, 24 | 2.2, 133 | 3.7, 438 |
| `ca86aead`, later, with three nights of deletions waiting and a busier machine | 2.2, 28 | 4.2, 150 | 5.4, 438 |

| `steady.py` at `ca86aead`: CPU s a night | `--rows 400000` | `--rows 300000 --nights 24 --random-key --late --corrections` |
|---|--:|--:|
| A first import | 0.63 | 0.48 |
| Import, DELETE, upkeep | 0.87, 0.43, 1.56 | 0.91, 2.89, 4.27 |
| Those, in first imports | 4.6 | 17 |
| Last night's sum by date, against by id | 1.2 | 1.2 |
| Disk at most | 1.06 | 1.13 |
| Cold reads: CPU ms | 2.1, 3.8, 8.1 | 4.3, 5.2, 12.9 |
| The same in kB | 34, 196, 565 | 397, 350, 966 |

The 4.6 is no better than the 4.3 to 4.5 from before the purge changed, though the profile shows half a second less. The two were not run in turn, and the machine was busier for the later one.
0.5.0 took 26 first imports on the first of these workloads.

The script that measured 0.5.0's ageing was run at `52051434` with 100 nights of a million rows, which is 19 times the node's memory. A first import took 1.6 s of CPU, and the last 25 nights took 5.1 each with their upkeep.
A DELETE by date took 1.4 s. A purge took 3.8, and CHECK TABLE 974 ns a row. Cold reads took 5.8, 12 and 40 ms, of which 2.3, 4.4 and 14 were CPU. The count and three sums were right.

## By column

[Merging by column](merging-by-column.md) and [cheaper unions](union-filters.md#making-them-for-less) came next, with these changes.

| Change | Why | Effect |
|---|---|---|
| A window takes the oldest eight nights, however many wait. The purge finds keys by words, and masks apply with no branch (`1806ef84`). | With a random key, each DELETE reads its whole window twice. | With `6fc21ad1`, on a table aged anew: DELETE from 1.44 to 1.07 s, upkeep from 1.48 to 1.35 |
| Four like windows of an index without filters are merged (`f972b669`). | A read by customer opens a page in each. | From 592 to 417 kB a read. 0.5.0 reads 293. |
| Collection masks a large run (`a9bd1b02`). | A flush of rewritten pages spans most of an index, which Pebble then compacts. | Collecting 5,000 rows of 40 million wrote 5 MB, against 328. |
| In a large table, a DELETE is a job from 2,000 rows (`e33e2a35`). | Each row of a transaction lies on other pages. | 5,000 rows took 0.3 s, against 1.8. |

Masks had to move for the third change. Beside their runs, each flush would have written a file for every run that an update had touched. They now lie together, after the index's runs.
The model of runs then found that a merge brought collected rows back: it read its sources by heads from before their first mask.

| Cold reads of 100 nights of 400,000 rows, three runs in turn | By id | By tracking number | By customer |
|---|--:|--:|--:|
| 0.5.0: ms | 5.3, 4.4, 3.4 | 9.9, 5.8, 6.7 | 16.4, 15.3, 16.7 |
| Nearly `4e0a0b3c`: ms | 3.7, 3.0, 3.7 | 5.1, 3.8, 4.6 | 13.5, 12.2, 14.9 |
| kB: 0.5.0, and then now | 15, 15 | 60, 34 | 293, 399 |

In two earlier pairs on a quieter machine, reads by customer were a little slower than in 0.5.0: 8.7 and 7.6 ms against 8.4 and 7.4.

| `steady.py --rows 500000 --nights 32`: CPU s a night | Rising ids, at `cab60198` | `--random-key --late`, at `e33e2a35` |
|---|--:|--:|
| A first import, timed in turn | 0.88 | 1.00 |
| Import, DELETE, upkeep | 1.30, 0.51, 1.35 | 2.28, 1.39, 2.19 |
| Those, in first imports | 3.6 | 5.8 |

**The goal of 3 is missed.** The earlier 4.6 and 17 are not strictly comparable: they were against a first import from the start of the run, and the second had corrections.
A like pair of runs, with a random key and 16 nights of 400,000 rows, took 6.3 s a night at `3ddbd9a1` and 3.8 at `6fc21ad1`.
Upkeep includes the node's idling, and probably the scrub, which a compressed night does not shorten. One run was given up: on a node of 200 MiB, the collector took 40% of the CPU.

**The roofline**, by estimate, in first imports with a random key: the import 1, building its deletions 0.5, one merge 0.25, reading the oldest window twice 0.3, and streaming the filters
for the check and the purge 0.3. That is 2.35, before any union is made or garbage collected. So this design cannot come much below 3.

The script that measured 0.5.0's ageing was run at `5b09a946` with 100 nights of 1.6 million rows, which is 30 times the node's memory. A first import took 2.6 s of CPU, and the last 50 nights took 6.8 each with their upkeep.
The hundredth import itself took 9.1 s from a cold cache, and its reads took 8.6, 2.4 and 18.7 ms, with background reading beside them. A DELETE by date took 1.6 s, and its purge 2.5. The count and three sums were right.

## Nights back to back

Three nodes of 400 MiB, each held to one core, took 30 nights of 1.2 million rows in six shards. One was then killed. Each column is one run.

| Seconds | `93a980fa` | `f683ce11` |
|---|--:|--:|
| Nights 1 to 7 | 0.59 to 0.66 | 0.54 to 0.71 |
| Nights 8 to 20 | 0.66 to 1.13 | 0.59 to 0.77 |
| Nights 21 to 30 | 0.95 to 1.59 | 0.65 to 0.85 |
| Then an index, and CHECK TABLE | 8.1, 14.9 | 6.0, 5.5 |
| Peak memory, MiB | 355 | 354 |

Merges were 23% of the first profile, and union filters 13%. Long merges now wait while jobs work, and unions take an eighth of a core and absorb no other (`d00a6f2c`). Unions fell to 5% and merges out of sight,
but checks of keys rose from 7% to 14%, since more runs are uncovered. The merges still have to be done afterwards.

| Option | Verdict |
|---|---|
| Go by the catalog's list of jobs | A job that only waits would stop all merges. Not built. |
| Have unions wait too | A batch would then read a filter of every night. Not built. |
| Slow merges down as unions are | A slice would take seconds, and small merges of its index would wait for it. Not built. |

A wrong guess: that a merge which has waited should take all the loads that came meanwhile. A hundred nights became windows of 41 and 50, and with a random key each DELETE then took 2.6 s against 1.4. It now takes the oldest 17 (`7dfbac0d`).

## A cheaper purge (`2db5920c`)

These are CPU seconds from profiles of eight nights of 500,000 rows, on copies of one table of 100 nights with rising ids. Each is one run, on a machine with four times more work than cores.

| Change | Part | Before | After |
|---|---|--:|--:|
| Join only the keys within the deletions' bounds, and mask a few emptied pages instead of deleting them | Masking | 3.8 | 2.5 |
| Ask a union before reading a page for a filter's hit | Finding the runs | 2.0 | 1.5 |
| Digest a merge's copy by column | Merging | 1.4 | 1.0 |
| All | A night, in first imports | 4.1 | 3.4 |

Unions, which hardly changed, fell by a tenth between the two runs, so that much is noise. The purge is still a fifth of the whole. Much of it is reading windows of 32 nights in the index by customer.
Keeping those at eight would save about a tenth of the whole, by estimate, but cold reads by customer would then be slower than in 0.5.0.

| `steady.py --rows 500000 --nights 32`: CPU s a night | Import, DELETE, upkeep | A first import: in turn, and at the start | In first imports |
|---|--:|--:|--:|
| Rising ids, `f683ce11` | 0.97, 0.54, 1.15 | 0.93, 0.61 | 2.9, 4.4 |
| Rising ids, `0530e441` | 1.02, 0.50, 1.16 | 0.93, 0.73 | 2.9, 3.7 |
| `--random-key --late`, `f683ce11`, with overlong windows | 1.51, 2.57, 2.56 | 1.11, 0.68 | 6.0, 9.8 |
| The same at `7dfbac0d`, with the dropping of buffers that is described below | 1.49, 1.56, 2.23 | 1.50, 0.66 | 3.5, 8.0 |

**The goal of 3 is met only with rising ids, and only by the kinder baseline.** An import in turn also pays for the old node's collector and upkeep, and 1.50 is far above the usual 0.8 to 1.1.
The totals fell from 3.2 to 2.7 s, and from 5.9 to 5.3.

## A season on a small node

`bench season --nights 100 --rows 1700000` ran on one node of 256 MiB with two shards, whose nights took 30 times that.

At `4ac9f2fd` the node reached 277 MiB by night 51, when 49 nights were due to be merged. Heap profiles showed two checks of keys holding up to 36 MB, a union 11 and a merge 14, beside a limit of 165 for all of Go's memory.
Such a node now runs one check at a time, which keeps half as much of each union, and merges 17 nights (`7dfbac0d`). Its nights then peaked at 249 MiB in a run that was stopped at night 47, and at 255 in a whole one.

That whole run also dropped the pool's unused buffers before each check, slice and union. It gained nothing, and was not kept. It had `--batch-rate 0.5 --batch-rows 10000 --reads 20 --writes 20`.

| | |
|---|--:|
| Nights 1 to 10, and 91 to 99, with their upkeep: s | 1.9, 3.2 |
| The same, CPU s | 3.1, 12.5 |
| The timed night, its corrections and the expiry, s | 6.2, 0.13, 4.2 |
| The index, and its slowest batches, s | 275, 104 |
| Peak memory, during the index | **286 MiB** |

Its sums and CHECK TABLE were right, and nothing failed. But the collector took half of a late profile. The build's filters held 19 MB outside the budget, and the program's own pages take 73 MiB where the budget allows for 64.
The first run had two batches and 200 statements a second, on a starved machine. During its index 269 batches queued on 487 connections, the node reached 394 MiB, and the run was given up.

## 2,500 nights

A fleet's node stores 11.25 million rows a night in 24 replicas. On night 2,500 a shard has 1.17 billion rows, and the node 1.4 TB.

| Limit | Arithmetic | Now |
|---|---|---|
| Files of a copy, a DELETE or a build's slice | 1.17 G × 95 B is 830 files of 128 MiB. The bound was 64. | 1,024, which lasts 2,900 nights |
| Filters in memory | They wait for their file's end: 128 MiB ÷ 20 B × 2.5 B is 17 MB. | Bounded with the files. It was 2.2 GB. |
| Open files | 24 × (2,500 + 2 × 1,800) is 146,000, and the stamps of unmerged nights add 60,000. | 8,192 is only a cache's size. |
| Heads and Pebble's list of files | 206,000 × about 1 kB, by estimate | 200 MB, outside any budget |
| An idle round of upkeep | 5 ms for an index of 2,500 runs (`BenchmarkIdleLook`), × 72 × 4 goroutines in 3 s, is half a core. | An unchanged index is judged once a minute. |
| The scrub | 1.4 TB at 16 MiB/s is 23 hours, and comparing takes as long. A restart begins it again. | Its pace rises so that the files take six hours. |
| CHECK TABLE | A shard is 14 minutes. | [Pieces](check-table.md) of seconds |
| The catalog | It keeps the last jobs, and a table's last 110,000 labels. Loaded files are on the shards. | Nothing grows with the nights but 2,500 labels. |
| Numbers | 44 bits of revisions, 31 of files and 31 of a union's blocks, of which it needs 800,000 | Far off |

One shard on a node of 256 MiB took 2,500 nights of 34,000 rows, which are too large to be merged for being small. It ended with 85 million rows in 5,255 files and a peak of 240 MB, and passed CHECK TABLE.
An idle node took 0.8% of a core, as on night 100. Cold reads took 1.5, 3.1 and 7.0 ms of CPU.
But a night with its upkeep rose from 0.15 to 0.37 s, and reads 140 MB to check its keys. A DELETE took 0.14 s, and its purge 0.74. That run was too small for the first six limits above.

Sent at four a second, those nights later took the node to 300 MiB, and CHECK TABLE to 2,000 ns a row. A union filter in the making held 80 MB, which means about 200 overlapping runs.
The first guess was that they had piled up beside a long merge, so such loads are now merged between its slices, and a union takes at most 32 new lanes (`f683ce11`).
But the node had been nearly idle. A round merged only the oldest eight, and thirteen came in its three seconds (`4ac9f2fd`).

At `f683ce11` all 2,500 nights peaked at 221 MiB, in 5,450 files, with the right count and sum. A night with its upkeep rose from 0.12 to 0.18 s, CHECK TABLE took 220 ns a row, a DELETE 0.12 s and its purge 0.35.
Its last nights came at under three a second, so only a unit test shows the second fix. A run at `0530e441` was stopped after 1,000 nights, at 218 MiB.

## What is left

- To come below three imports, expiry would have to drop a night by its load, with no deletion for each entry. Merged runs would then need each entry's load, and undo and backups would need to know such a deletion.
- Checks of keys, merges and unions each hold a bounded amount, but no share of the budget is set aside for them, nor for a build's filters, unused buffers or waiting jobs. On a node of 256 MiB that is too much.
- The check of an import's keys and the purge both read filters in proportion to the table. On night 2,500 a fleet's node would read 70 GB for each purge.
- Beyond 112 nights windows grow to 64 nights or more. One that is expiring is rewritten every 17 days, so that deleted rows leave in time: about 15 rewrites of each entry at 512.
  Corrections all over a table likewise rewrite all of it every 17 days.
- Once a run has lost a whole page to a purge, or has been shrunk in place, collection rewrites its pages again.
- MIN, MAX and COUNT do not use the heads. CHECK TABLE does not check bounds.
