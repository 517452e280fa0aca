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

Windows were kept. With a random key they matter most, since a load of 64 merged nights has the oldest day in every page. They have a price:

- A read looks in more runs, and reads 15% to 40% more bytes than in 0.5.0.
- `TestAYearOfLoadsIsRewrittenSeldomAndStaysShallow` had five bounds raised. A year of like nights has up to 24 runs, not 19, though it is rewritten 1.8 times, not 2.
  Ten years are rewritten 3.6 times, not 2.9, and nights with small loads between them 2.75 times, not 2. An import may ask 11 filters, not 10.
  The new case of 10,000 batches puts a key into 15.8 union filters in turn, where the bound was 15.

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

## 2,500 nights

With nights of 4,000 rows, the mean import over 2,500 nights took 0.082 s of CPU, against 0.080 for the first three, and upkeep 0.028. Cold reads then took 1.5, 2.3 and 7.3 ms of CPU.
That run was too small to meet the limits on files and on the scrub's pace, which are unchanged.

## Room for versions

A mask is a record beside its page, addressed by position. A merged run could keep its entries' versions in the same way, and drop those records once they are a day old, with no rewrite.
Its head already has the period of its loads, so a reader that is newer would not open them. None of this is built: loads still wait to settle before they are merged.

## What is left

- The goal was three imports' CPU for a night with its expiry and upkeep. The purge is now the largest part. It decodes the keys of the whole oldest window each night, and reads every filter of a unique index.
- Beyond 128 nights windows grow to 64 nights, and later to 512. One that is expiring is rewritten every 21 days, so that deleted rows leave in time: about 12 rewrites of each entry at 512.
  Corrections all over a table likewise rewrite all of it every 21 days.
- Collecting an updated row still rewrites its page, and the flushed file spans the runs between the pages. Masks could serve there too.
- MIN, MAX and COUNT do not use the heads. CHECK TABLE is no faster, shows no progress, and does not check bounds.
