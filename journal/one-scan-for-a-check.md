# One scan for CHECK TABLE, and none saved in an index build

## The problem

0.7.0 made CHECK TABLE test NOT NULL, with one scan for each such column and the engine on every row. A profile of three nights gave those scans 49% of the CPU. The goals were 0.31 of that release's CPU for the check, and 0.49 for a unique index.

## What changed

Shares are of a profile, on a machine with far more work than cores.

| Change | By itself |
|---|---|
| NOT NULL, CHECK and generated columns are tested in the scan that digests the rows (`b122a58b`) | The 49% go, but the scan now decodes those columns. A batch whose cells are all longer than a NULL needs no look at its rows. |
| A direct read stops at the file's size (`b122a58b`) | 9%. Each EOF from a store's file cost a stack trace, which guards Pebble's cuts. |
| No step for every column in each test of a batch (`d6ccea9a`) | About 7% for the wide shape. Not timed apart. |
| Unmerged runs are compared by their bytes from 2,048 entries, not 32,768, and their files opened once (`baee7ef0`) | On 30 small nights the comparison fell from 60% of the check to 42%. |
| A direct read's window grows from 32 KiB (`baee7ef0`) | 42% to 35%. A compacted file has many runs, and each step in it had read 2 MiB. |
| Text is spelled for keys in one loop (`b122a58b`) | Within the noise. |

A CHECK still goes to the engine, and keys are still spelled by INSERT's function. The loads' kernels would be quicker, but the check must not repeat their faults.

## Figures

CPU ns a row of three nodes with 24 shards, on an idle machine of 32 cores. The commits ran in turn three times, with two statements each. Each cell has the range of those six.

| | Check, `c35dbc9c` | `44626f89` | Index, `c35dbc9c` | `44626f89` |
|---|--:|--:|--:|--:|
| 2 nights of 4 million rows | 1,202 to 1,506 | 410 to 488 | 462 to 613 | 378 to 488 |
| 24 nights of 250,000 | 2,071 to 2,316 | 688 to 991 | 550 to 920 | 551 to 790 |
| After a small `bench season` | 2,937 to 3,524 | 793 to 1,254 | 599 to 736 | 630 to 703 |
| `wide`, a million rows | 6,480 to 7,820 | 1,610 to 2,070 | 1,440 to 1,750 | 1,320 to 1,410 |
| `ten-indexes`, the same | 4,900 to 5,760 | 2,140 to 2,570 | 710 to 990 | 770 to 970 |
| `uuid-key`, the same | 4,640 to 5,400 | 1,320 to 1,640 | 1,300 to 1,570 | 1,410 to 1,590 |

So the check takes 0.26 to 0.43 of what it did, and misses 300 ns everywhere. **The index gained nothing sure.**

## Why the index did not move

Its last check is 27% of a build. The builders take 25%, the tasks 17%, and sockets, files and the collector the rest. So even no check at all would miss the goal. None of these was built:

| Option | Estimate |
|---|---|
| The read-back stores a sum for each column of a run, and the check skips untouched runs | A fifth of a build. Every night would pay for all its columns, and runs with corrections, masks or retired rows still need the scan. |
| The tasks also derive the check's digest | 7%. The check would no longer read the rows in another way than the build does. |
| Drop the recount | 7%. It is the only witness against a scan that loses the same rows twice. |

## What is left

- After a season, a third of the check decodes on every replica what they have merged differently. Replicas that merged alike would end that.
- Runs of a few hundred KiB cost more to open than to read. Pebble parses a footer, properties and an index each time, and the count opens each file again.
- `free-text` spends 30% inflating literals, which a page keeps in one block for all its columns.
