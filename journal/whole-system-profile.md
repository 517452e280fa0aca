# A night's CPU, from a profile of the whole machine

## Problem

[Vector kernels](row-kernels.md) had won alone and gained little in a whole night. The goals were still 0.65 of `0592e59`'s CPU for two nights,
and 1.3 and 1.35 s for nights of 20 million rows on 32 cores, which is 10 and 15 times tuned PostgreSQL.

**All three were missed.** Two nights take 0.82 of the CPU by the medians, and 0.90 by the best runs. These are 32 cores, in turn, with a new seed, and every run was checked.
The host withheld cores in all runs but `0592e59`'s first, which favours the medians. The figures include the rest of the release's changes.

| | CPU s, two nights | A, s | B, s | Index, s | A node's peak, GB |
|---|---|---|---|---|--:|
| `0592e59` | 71.4, 87.5, 83.7, 78.0 | 1.85, 2.63, 2.72, 2.30 | 1.92, 2.44, 2.53, 2.28 | 0.91, 1.29, 1.10, 1.02 | 3.6 |
| `5c8bb1ca` | 68.1, 74.7, 64.8, 64.4 | 2.16, 2.51, 1.92, 1.98 | 1.86, 2.58, 2.06, 1.80 | 1.11, 1.28, 1.08, 1.02 | 2.3 |
| PostgreSQL 18.6, once, after the first pair | 513 | 15.4 | 34.5 | 17.5 | |

The untimed first run of `5c8bb1ca` had a quiet host, and took 61.7 CPU seconds, and 1.59 and 1.68 s.
The medians are 7.4 and 17.6 times this run of PostgreSQL. But its second night takes [20 to 24 s](one-machine.md) on a quiet host, so 15 times is not shown.

## Method

Two machines were used. On eight cores of a busy Zen 5, with AVX-512 turned off, two binaries ran side by side under `perf`, each with three nodes and two nights
of 10 million rows. Stages that had not changed differed by up to 5 ns a row there. On 32 cores of a Zen 3, binaries took turns with nights of 20 million.
Its host moved one binary's CPU by up to a third, so it serves for profiles and large effects only. Figures are ns a row, kernel included, from single profiles.

## Where the time goes

| Stage, on the Zen 3, near the end of this round | ns | Its bound, and what is left |
|---|--:|---|
| Reading, cutting, converting and building rows | 268 | The kernel's copy is 16. Listing the separators is 52. |
| Digest and partition | 184 | No loop has over 26. |
| Sorting and spelling | 208 | Each record goes to memory and back twice. |
| Pages and the builder's file | 185 | The page cache takes about 30. |
| Reading back, and checking keys | 241 | |
| Sending and receiving 119 bytes | 373 | AES is 83, and copies about 150. |
| Summing local files | 37 | A second read of every byte |
| Raft, the catalog and calls | 134 | The history of files is about 45 on the Zen 5, by a build without it. |
| Scheduler and collector | 58 | |
| Total | 1,686 | The goal is about 1,170. |

The loops in assembly take 15 to 25 instructions for each field, and no function but the copies has much over 3% of the time. A pass that could go was worth 2 to 10 ns.
So 0.65 needs fewer steps for each field, as the prototype has by knowing its one table. That was not built.

**The disk bounds the wall time.** A program that only wrote and synced a night's 2.58 GB took 0.68 to 0.94 s, and no byte can be written before the last task ends, after about 0.5 s.
While all cores build, the disk takes only 1.6 to 2.4 GB/s of its 3.2. The builders then wait for it, which is what leaves cores idle inside a node: 26 to 29 are busy in the encoding,
and 1 to 17 in the build's last 0.6 s. A second night ends with 0.13 s of checking keys. Machines of eight cores with a disk each were not measured.

## What each change gains

| Change | Machine | Before | After |
|---|---|--:|--:|
| A file is read to the start of a cache line (`342818f1`): all the kernel's copies to the program | Zen 3 | 110 | 75 |
| Tasks pass their SQL session on, and files their header's tables (`46ed293d`) | Zen 5 | 28 | 20 |
| Plain records are counted a run at a time (`46ed293d`): all of cutting | Zen 5 | 90 | 84 |
| A lane's only word is compared, not looked up (`9f86688a`): all of partitioning | Zen 5 | 114 | 111 |
| So are a page's constants; keys keep their digits from the sort; times go by vector (`9f86688a`): all of packing | Zen 5 | 99 | 92 |
| A terminator is spelled beside its digits (`9f86688a`): all of unpacking | Zen 5 | 42 | 37 |
| Order and bounds are checked in shorter loops (`9f86688a`) | Zen 5 | 45 | 42 |
| Short strings take three stores, not five (`5ffd96fb`) | Zen 3 | 24 | 21 |
| A prefix that keys share is passed in one step (`03b44299`): tasks and builds of `long-prefix` | Zen 5 | 1,980 | 1,721 |

The gains of 3 ns are within the noise. A replica now hashes a copy as it arrives (`fb88f9a1`), where fetching it again took 15 ns. That was not timed apart.

The first row was found by comparing two reads of the same files: the reader's cost three times the sum's. The reader's window began 16 bytes into a page.
The kernel copies with `rep movsb`, which on Zen 3 ran at 2.0 GB/s for that distance, and at 18 to 22 for each of ten others. Zen 5 has no such cliff, so profiles from it had never shown this.

### Huge pages

[Three](cpu-per-row.md) [earlier](load-cpu.md) [trials](columnar-pipeline.md) had put them under the large buffers, and lost. But two faults in five come from small objects, and those are the dear ones.
Go reads a fresh object before it writes it, so the kernel maps its zero page and must then interrupt every core to replace it. While the host withheld cores, that took 90 ns a row, and waiting for its lock as much again.

So a node grows its heap once, untouched, and marks that stretch (`fe3105ce`). Faults fall from a million to 18,000 for two nights. These are CPU seconds for both on the Zen 3, in turn, on two machines.

| | Quiet host | Host that withheld cores |
|---|---|---|
| Small pages | 72.7, 70.0, 64.9 | 81.4, 75.3, 90.6, 82.5 |
| Huge pages | 71.4, 68.6, 62.8 | 65.0, 81.1, 81.1, 52.7 |

On the quiet host that is 2%, and each night took 0.1 s less. The other column is mostly the host's noise.

On the Zen 5 the same change cost **11% more**: zeroing huge pages took 237 ns a row. That machine reports free pages to its host, and only huge ones are large enough to be reported.
This explains the earlier trials. Linux shows whether it does so, and such a machine keeps small pages. So do nodes under 8 GiB.
The tests of memory use smaller nodes, so [one was run at its limit](memory-budget.md#a-node-at-its-limit-with-huge-pages) separately.

## What lost

| Tried | Result |
|---|---|
| Sealing whole frames by AES-GCM with keys exported from TLS (`5df54995`) | It removes five copies of each byte. Sending and receiving fell from 251 to 220, and from 217 to 174 with one core a node. That is 2 to 3% of a night, which does not pay for a record layer of our own in place of `crypto/tls`. |
| Socket calls that Go's scheduler is not told of (`c4eb191d`) | 3 to 12% fewer context switches, and the same CPU. A node has spare threads, so the scheduler seldom replaces one. |
| Large buffers outside Go's heap; the same in huge pages; prefaulting them; no collector (not committed) | 63.8, 62.1, 66.1 and 64.9 CPU seconds against 65.5, in the one quiet round. A buffer that is not given back would leak outside the heap. |
| Ballast of a 12th of the limit, not a 64th (not committed) | Better in three pairs of three on one machine, and in three of eight on the next. |
| Prefetching the sort's next bucket in small doses; loading it instead (not committed) | 390 and 370 to 373 for a build, against 365. The wait only moves. |

The wrong guess was that copies were most of the cost of sending. Their cache misses moved into the cipher and the kernel.

## Other shapes

`67cb1a07` beside `0592e59` on the Zen 5, with a new seed. Cells are CPU seconds for two small nights, and all runs were checked.

| Shape | `0592e59` | Now |
|---|---|---|
| standard | 5.9, 5.5, 5.1 | 5.2, 5.0, 4.5 |
| wide | 6.0, 6.4, 6.4 | 5.4, 5.8, 5.8 |
| free-text | 6.9, 6.3, 6.1 | 6.2, 6.2, 6.1 |
| ten-indexes | 5.2, 5.3, 5.4 | 4.8, 5.0, 5.3 |
| text-key | 5.9, 5.8, 5.7 | 5.7, 5.2, 5.0 |
| uuid-key | 8.0, 7.3, 7.9 | 7.3, 6.4, 7.2 |
| composite-key | 6.2, 6.4, 5.8 | 5.9, 6.0, 5.2 |
| long-prefix | 5.7, 6.2, 6.3 | 5.0, 5.0, 4.9 |
| case-insensitive | 5.2, 6.1, 5.7 | 4.7, 5.8, 5.2 |
| interleaved | 5.4, 5.4, 5.2 | 4.9, 4.8, 4.7 |
| one-value | 5.9, 5.3, 5.6 | 5.4, 4.7, 5.1 |
| gzip | 6.6, 6.2, 5.4 | 6.4, 5.5, 5.2 |
| parquet | 5.3, 6.1, 6.3 | 5.2, 6.1, 6.1 |
| 2 files | 5.8, 5.4, 5.4 | 5.2, 4.8, 4.9 |
| 10,000 files of 50 rows | 6.1, 5.5, 5.8 | 5.4, 4.7, 5.2 |

`test/shapes/run.sh` at half size, on the 32 cores, twice in turn. Cells are seconds, with CPU seconds in brackets. No shape is slower by its mean.

| Case | `0592e59` | `5c8bb1ca` |
|---|---|---|
| csv | 0.59 (9.3), 0.62 (9.6) | 0.56 (8.2), 0.47 (8.0) |
| tsv | 0.60 (9.9), 0.66 (10.3) | 0.54 (8.5), 0.48 (8.4) |
| gzip | 0.67 (11.1), 0.59 (10.9) | 0.54 (9.5), 0.51 (9.1) |
| zstd | 0.67 (11.4), 0.63 (11.0) | 0.53 (9.4), 0.51 (9.2) |
| parquet | 0.60 (8.2), 0.57 (8.1) | 0.51 (7.8), 0.53 (8.0) |
| jsonl | 0.61 (10.1), 0.64 (10.2) | 0.69 (9.3), 0.49 (8.8) |
| wide | 0.72 (11.5), 0.72 (10.3) | 0.54 (8.8), 0.49 (8.3) |
| text-key | 0.56 (9.0), 0.50 (8.8) | 0.56 (8.8), 0.48 (7.9) |
| uuid-key | 1.76 (13.0), 0.78 (13.3) | 0.75 (13.1), 0.58 (11.0) |
| free-text | 2.04 (12.1), 0.76 (11.5) | 0.63 (10.3), 0.63 (10.1) |
| small-files | 0.85 (8.1), 0.62 (7.5) | 0.67 (7.5), 0.55 (6.8) |
| 100-rows, median of five | 0.10 (0.5), 0.08 (0.5) | 0.05 (0.2), 0.04 (0.2) |

## Next to try

- Probe the stored runs while the disk still writes, and only newer ones after the prepare: 0.13 s of a second night. A table with plain entries would have its keys read twice.
- Link a shared import without a synced file for each run's new version. It makes 576 such files where 0.5.0 made 144.
- Two keys in the history for each local file, not three: about 15 ns.
- Sum a file in the task that reads it: up to 25 ns. But the history would then be written while the disk is full of files, and a sync waits longest.
- AES-GCM with the wide AES instructions, once Go's library has it: about 40 ns.

## All changes together

Three runs of each in turn, on 32 otherwise idle cores, with seed 907. The last two rows are of 60 million rows on nodes of 640 MiB, on a contended host.

| Each run | 0592e59 | 1aa04526 |
|---|---|---|
| First night, s | 1.75, 1.99, 2.01 | 1.75, 1.66, 1.73 |
| Second night, s | 1.84, 2.14, 2.06 | 1.73, 1.72, 1.85 |
| Their CPU, s | 69.9, 72.4, 72.1 | 59.7, 59.4, 61.3 |
| Index, s | 0.83, 0.91, 0.96 | 1.06, 0.96, 1.27 |
| Of that, its plan | 0.004 | 0.19, 0.11, 0.27 |
| CHECK TABLE, s | 1.90, 2.23, 1.99 | 1.30, 1.36, 1.53 |
| A night that spills, s | 17.1, 9.0, 8.3 | 8.8, 8.8, 8.9 |
| Its index, s | 5.6, 2.9, 2.7 | 1.7, 2.6, 2.3 |

So the small index is slower by about its plan, which has not been traced. A night that spills costs 2.6 µs a row in both releases, against 1.5 in memory. That path has not been profiled.
