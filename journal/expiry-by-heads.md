# An expiry by the heads of runs, and corrections in two passes

## The problem

On 96 one-core machines beside traffic, the expiry took 6.7 s and the corrections of 1% took 21.9 s. On 400 they took 11.7 and 25.5. The fleet's timelines and a profile at one node's share gave these causes.

| | On 96 machines, s | Cause |
|---|--:|---|
| Expiry: before its tasks | 2.7 | The claim, and 768 calls that each read a shard's night twice |
| Its tasks | 1.4 | A third reading, and every node pulling from every other, though they had next to no output |
| Its builds | 1.6 | 768 empty builds, handed out one at a time and then stolen |
| Corrections: draft | 6.0 | Every page of the night was opened three times: by the probe, by the judge, and for the row's origin |
| Second pass | 5.4 | Twice more |
| Comparing rows | 7.5 | The files were known, so each shard counted every row of their night |

## The expiry (`22bbb973`)

A run whose bounds lie within the condition has no row that stays, so the screening leaves it out. That leaves the exact count.

| Option | Verdict |
|---|---|
| Count the keys once, and not three times | It still follows the night. It remains as the fallback. |
| Subtract the heads of runs of deletions | Wrong during a purge, which masks the rows before it drops their deletions. Not built. |
| Look up every key of the smaller runs | The night's filter still has the corrected keys, so 1% opens every page. Not built. |
| **Add up the heads, and look up only plain keys and deletions** | Chosen. Two runs share a key only if one of those or a retirement lies between them. |

A merge that was cut short breaks that rule, and heads cannot show it. One row that only a run has proves that no run around it is its copy, so that costs a page for each run.
A run that reaches beyond a range is read from inside and outside in turns, until one side ends.

Verification used to judge every row. Now one shard still does, and must lose exactly as many rows as it judged, so wrong bounds or a wrong count stop the job unless they spare that shard. Each run's read-back has checked its bounds.
That shard also keeps the stretches the same for every coordinator, which heads could not, since replicas merge differently.

A node now gets its shards in one call in each of the three rounds. It asks a majority once for each shard, starts no collector, and prepares its shards in one write.

CHECK TABLE reads the table as the job did, and holds each retired row against the job's condition (`68ced154`). It cannot once the safe point has passed that time.

## The corrections (`68ced154`, `eba48b3b`, `bcb5905f`)

| Change | Its share of the CPU before, or its gain |
|---|---|
| Look only for rows that have left their first key, which bounds rule out | The comparison was 26%, and now takes 0.02 s |
| Let filters name the run, and read the page once in each pass | With the first, 1.85 CPU s a node became 1.0 |
| Pick up to 16 scattered rows out of a page | Decoding rows fell from 15% to 9% |
| Give a node all its shards together | 2.1 s became 1.5, and 15,100 packets 10,400, on 24 virtual nodes 20 ms apart |

The limit of two passes is about 0.2 s a node, by estimate: 114 MB twice, its keys, and 37,500 rows. They now take 0.3 to 0.45. The rest is small files, their syncs and the encoding.

## Figures

Three nodes with one thread each, three replicas, 3.75 million rows a node and two clean nights, on a busy machine. Each has three runs in turn, from a fresh start. No fleet ran this code for this entry.

| | `6e1913a7` | `d0c32627` |
|---|---|---|
| Expiry, s | 0.37, 0.32, 0.33 | 0.09, 0.10, 0.10 |
| Its CPU s, all nodes | 1.15, 1.00, 1.03 | 0.23, 0.26, 0.23 |
| Corrections, s, of which planning takes about one | 2.32, 2.26, 2.15 | 1.63, 1.44, 1.64 |
| Their CPU s, all nodes | 4.84, 4.91, 4.71 | 2.19, 2.25, 2.33 |

On 24 virtual nodes an expiry takes 33 to 40 round trips, of which its survey, tasks and builds take 14.

## Wrong guesses

- The shard's model found counts that were too high. Its index builds store a key again with nothing between the two entries, which no primary index does. So the count is only for rows, and the model got seeds without builds.
- The count under the retirement found no live row to clear a run of being a copy, and fell back to reading all. The test of bytes read hid that until it emptied the caches.

## Late rows still cost their nights

`steady.py --kept 32 --together 16 --nights 9 --rows 300000 --memory 1GiB --late` dates 1% of each night up to a week back. It has two shards, so the one that judges every row is half of the table. One run of each:

| CPU s a night | Rising ids | Random text keys |
|---|--:|--:|
| A first import | 0.36 | 0.47 |
| Import, expiry, upkeep | 0.42, 0.32, 0.45 | 0.54, 0.83, 0.76 |
| In first imports | 3.3 | 4.5 |

In a profile with rising ids, three quarters of the expiry is the search for late rows in the next seven nights. Bounds for each page would not help: half of all pages have a late row of any one day.
An import would have to put its late rows in a run of their own. That ends the rule that a load's files of rows don't overlap, on which drafts, the comparison and the bound on files rely.

## Why random keys are still not retired

Nothing was built. They cost 4.5 first imports above, and cost 8.2 with 90 smaller nights.

- **By the load's version.** Each replica merges settled runs by itself, and gives them one version. An index that was built later has its slices' versions. So replicas would retire different entries.
- **By the ticket.** Only rows have it. It would have to be in every entry, where readers could use it as they now use the key. That changes what a unique entry's owner is, and every place that derives or verifies an entry. Existing indexes would need a rebuild.
- **Either way,** one row that stays needs a hole in a second dimension, by its whole key. Ranks give none for text.

The second is the way. It would save the expiry's 0.83 s but for the late rows, and most of the 0.31 s by which the upkeep is dearer. That gives about 3, so the goal of 2 also needs late rows kept apart.
