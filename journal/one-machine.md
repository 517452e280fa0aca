# The columnar pipeline on one machine

## Problem

The [pipeline](columnar-pipeline.md) was tuned on one-core nodes. On one machine its goals were 8, 13 and 12 times tuned PostgreSQL for jobs A, B and C,
and half of 0.3.0's CPU. **All were missed: it reached 6.1, 9.0 and 11.6 times, with 0.69, 0.72 and 0.55 of the CPU.** No tuning was kept. [A later round](load-cpu.md) came nearer: 7.3, 12.6 and 13.8 times, with 0.49, 0.47 and 0.38 of the CPU, which still misses A's and B's speed.

All figures are from virtual machines with 32 cores and one disk, that ran nothing else but whose hosts had other guests. Each table is of another such machine.
Cells give seconds, with CPU seconds in brackets.

## The final figures

Three rounds in turn, on the same files. One untimed run of `083165c` went first: 2.39, 1.92 and 1.43 s. In no round did the cores wait for their host over 4% of their time.

| | A | B | C | CHECK TABLE |
|---|---|---|---|---|
| `35c4354` | 2.56 (68.2), 2.70 (68.2), 2.59 (68.5) | 2.60 (71.3), 2.52 (68.7), 2.57 (70.2) | 2.23 (56.1), 1.82 (45.9), 1.92 (47.8) | 2.26, 2.03, 2.08 |
| PostgreSQL 18.6 | 12.16 (144), 12.52 (144), 13.68 (151) | 23.27 (244), 21.47 (231), 23.85 (253) | 12.65 (77), 13.12 (86), 13.30 (89) | |
| **`083165c`** | 1.67 (33.1), 1.86 (35.4), 1.71 (32.3) | 1.73 (33.1), 1.87 (34.7), 1.85 (33.0) | 0.94 (18.0), 0.97 (18.3), 0.95 (18.2) | 1.95, 1.90, 1.99 |

The three closing sums took 1.41 to 1.44 s, and in `35c4354` 1.63, 1.05 and 1.15.

Against the baseline, after an untimed run of 2.35, 1.85 and 1.38 s. The host withheld 643 s from the baseline's first run, and 20 s or less from each of the others.
That raises the baseline's medians, which are 3.0, 2.7 and 7.1 times the new ones. Its best runs are 2.8, 2.5 and 6.1 times.

| | A | B | C | CHECK TABLE |
|---|---|---|---|---|
| `01e5c9d` | 10.32 (143), 5.01 (107), 4.68 (103) | 12.39 (177), 4.22 (101), 4.56 (103) | 11.65 (158), 5.35 (82), 6.14 (81) | 2.60, 2.54, 2.68 |
| `083165c` | 1.74 (32.5), 1.59 (31.5), 1.65 (31.4) | 2.10 (36.3), 1.72 (31.9), 1.60 (31.0) | 0.92 (18.2), 0.86 (17.1), 0.87 (16.6) | 2.01, 1.75, 1.81 |

400 processes of 200 MiB, with 50 million rows in 80,000 files. `3440c53` differs from `083165c` only after a node is lost. No untimed run went first, which cost 0.3.0's first.
Only the last run waited over 2 s for its host (19 s). The import is 1.8 times as fast, the index build is level, and CHECK TABLE is slower.

| | A | C | CHECK TABLE |
|---|---|---|---|
| `35c4354` | 18.26 (496), 11.64 (325), 11.28 (318) | 7.16 (150), 4.17 (120), 4.79 (131) | 2.17, 2.15, 1.92 |
| `3440c53` | 5.99 (162), 6.54 (166), 6.87 (174) | 4.20 (121), 4.43 (126), 5.42 (145) | 2.41, 2.44, 2.80 |

Sums matched and duplicates were refused in every run of the three tables. [Other formats and shapes](other-shapes.md#after-the-last-change) have their own entry.

## The figures before that round

Three rounds, in the order of the rows, on the same files, of a seed not used before. One untimed run of `2197417` went first: 2.92, 2.56 and 1.26 s.

| | A | B | C | CHECK TABLE |
|---|---|---|---|---|
| **`2197417`** | 2.02 (49), 2.24 (51), 2.27 (50) | 1.90 (48), 2.31 (52), 2.33 (51) | 1.00 (23), 1.14 (24), 1.21 (25) | 3.90, 3.79, 3.74 |
| `35c4354` | 2.63 (71), 2.71 (72), 2.82 (74) | 2.54 (71), 2.58 (71), 2.77 (75) | 1.67 (42), 1.71 (44), 1.81 (45) | 2.13, 2.28, 2.24 |
| PostgreSQL 18.6 | 13.63 (146), 13.91 (158), 12.42 (145) | 23.92 (240), 20.87 (222), 20.31 (221) | 13.21 (77), 13.38 (83), 12.91 (73) | |
| `35c4354`, `--race` | 2.83 (75), 3.22 (79), 2.73 (72) | 2.70 (73), 2.95 (76), 2.67 (73) | 1.75 (45), 1.89 (47), 1.79 (46) | 2.20, 2.17, 2.05 |
| `2197417`, `--race` | 2.29 (52), 2.41 (52), 2.61 (53) | 2.13 (50), 2.40 (52), 2.43 (53) | 1.16 (25), 1.31 (25), 1.22 (25) | 3.86, 3.79, 4.16 |
| `01e5c9d` | 4.64 (104), 4.61 (101), 4.96 (105) | 4.19 (101), 4.17 (98), 4.70 (103) | 7.49 (100), 6.61 (79), 7.36 (86) | |

Sums matched and duplicates were refused in all, except that `01e5c9d` was stopped before its slow sums, and so was not checked.

| Other runs, all checked | A | B | C |
|---|---|---|---|
| `d625fba`, the last under `perf` | 2.10 (46), 2.17 (43), 2.25 (45) | 2.21 (46), 2.19 (45), 2.17 (46) | 1.05 (23), 1.03 (23), 1.06 (23) |
| `35c4354`, in turn with it | 2.70 (72), 2.49 (66), 2.53 (67) | 2.57 (73), 2.31 (65), 2.47 (68) | 1.75 (44), 1.58 (42), 1.65 (44) |
| `b2420a9`, on a third machine | 1.87 (42), 2.42 (49), 2.42 (49) | 2.08 (46), 2.61 (51), 2.52 (50) | 0.92 (21), 1.16 (24), 1.07 (23) |
| The same, `--traffic 500` | 2.06 (44), 2.25 (47), 2.38 (49) | 3.38 (68), 3.29 (67), 3.21 (67) | 1.64 (33), 1.74 (33), 1.57 (34) |
| Its inserts' p99, ms | | 74, 73, 62 | 99, 92, 85 |
| The same, 5 million rows at 256 MiB; peaks of 216, 218 and 217 | 1.07 (12), 1.19 (13), 1.31 (14) | | 0.34 (3), 0.39 (3), 0.39 (4) |

The manual of 0.3.0 gave 50 and 53 ms for those inserts. The two were not taken in turn.

## The disk is the limit again

45 CPU seconds would take 32 cores 1.4 s. But three copies are 2.7 GB, and a shard's files need every task's output. Job B, sampled ten times a second:

| Seconds | Step | Cores busy | Disk, GB/s |
|--:|---|--:|--:|
| 0.12 | List and claim | 12 or fewer | 0 |
| 0.43 | Encode | 28 | 0 |
| 1.1 | Build and read back, in two waves | 27 | 1.5 to 2.4 |
| 0.25 | The disk catches up | 1 to 5 | 2.5 |
| 0.17 | Check the keys, which A need not | 15 | 0 |

32 plain streams of `dd` wrote and synced 2.8 GB there in 1.03, 1.64 and 1.70 s. A's goal is 1.7 s, of which 0.55 pass before the first byte can be written.

Half of the shards had been read back after 0.7 s of the build, but no shard was prepared before 1.36 s, when the disk fell idle. The likely cause is that a flush waits
behind the other files' writes. So the checks of keys all run at the end, and overlap nothing.

## What failed

Each was tried alone, except the last. These runs skipped the closing sums.

| | A | B |
|---|---|---|
| As it is: 10 builds at once on each node, 48 shards | 2.79 (the machine's first run), 2.21, 2.06 | 2.73, 2.12, 2.11 |
| 14 builds, as in 0.3.0 | 2.12, 2.16, 2.07 | 2.18, 2.31, 2.07 |
| 16 builds, so one wave | 2.13, 2.02, 2.18 | 2.18, 2.00, 2.29 |
| 96 shards | 2.19, 2.14, 2.10 | 2.13, 2.18, 2.18 |
| 64 syncs at once, for 8 | 2.13, 2.04, 2.16 | 2.10, 2.08, 2.08 |
| 14 tasks, 12 builds, and a disk queue of 12 with every second turn for the builder's own copy | 2.13, 2.06, 2.23 | 2.28, 2.22, 2.09 |

None is beyond the noise. More builds fill the cores, and then wait longer for the disk. The guesses had been idle cores between the waves, the pool's one mutex and fresh pages.
In a flat profile, page faults and clearing came to under 2% of the work, and no lock of Go's was among the first 60 functions.

An earlier series of 16 runs is void. Its host withheld up to half of the CPU time, and A fell from 6.7 to 2.2 s as that eased, whatever the setting.

Next to try: fewer bytes a row; a disk for each node; and checking keys against the stored runs before the prepare, so that only later writes are left for the end.

## What the gains cost elsewhere

`09f7fa3` and `35c4354` in turn, seconds. Three runs of the last row were lost to a time limit. All that ended were checked.

| | | A | B | C |
|---|---|---|---|---|
| 100 rows | Now | 0.22, 0.21, 0.24 | 0.20, 0.19, 0.21 | 0.16, 0.17, 0.16 |
| | 0.3.0 | 0.12, 0.19, 0.21 | 0.10, 0.16, 0.17 | 0.12, 0.20, 0.15 |
| `one-value`, 5 million | Now | 0.64, 0.68, 0.65 | 0.62, 0.73, 0.71 | 0.34, 0.36, 0.34 |
| | 0.3.0 | 1.24, 0.86, 0.86 | 0.99, 0.85, 0.81 | 0.53, 0.64, 0.57 |
| `wide`, 1 million | Now | 0.76, 0.77, 0.79 | 0.79, 0.81, 0.74 | 0.25, 0.25, 0.25 |
| | 0.3.0 | 0.68, 0.73, 0.79 | 0.64, 0.68, 0.66 | 0.25, 0.26, 0.24 |
| 5 million in 2 files | Now | 0.64, 0.75, 0.65 | 0.59, 0.65, 0.66 | 0.36, 0.40, 0.35 |
| | 0.3.0 | 0.74, 0.87, 0.82 | 0.75, 0.80, 0.76 | 0.54, 0.57, 0.58 |
| 2 million in 40,000 files | Now | 0.85 | 0.92 | 0.21 |
| | 0.3.0 | 0.84, 0.80 | 0.72, 0.79 | 0.28, 0.27 |

So tiny imports, wide tables and tiny files are up to a quarter slower, for causes that were not found. CHECK TABLE takes 1.7 times as long. It now decodes
each row and derives its entries as INSERT does, so as to share no code with a load, and it checks the filters too.

## Very long rows

With rows of 15 MB, nodes of 256 MiB peaked at 255 to 274 MiB in six runs, always in the index build. The count that confirms its scan read pages on every core,
without the share of memory for which scans take turns. With that share, eight runs peaked at 214 to 257, the highest now in CHECK TABLE. The share was being returned before the
cursor had let go of its pages. With both mended (`2197417`), 15 runs peaked at 194 to 242.

## What the idle cores wait for in 0.6

A night of 20 million rows uses 30 CPU seconds in 1.7 s, so half of the cores seem free. Each step wrote a trace line (e24ffcb4). These are seconds from the job's start, as ranges of five runs.
A first run on the new machine took 1.87 and 1.53 s.

| | A | B |
|---|---|---|
| The files are listed and summed | 0.10 to 0.14 | 0.10 to 0.11 |
| The tasks are done | 0.49 to 0.54 | 0.46 to 0.47 |
| The last shard is read back | 1.31 to 1.44 | 1.26 to 1.40 |
| Its files are durable | 1.62 to 1.74 | 1.51 to 1.71 |
| The job has ended | 1.67 to 1.78 | 1.64 to 1.86 |

From the first build to the last durable file is 1.1 to 1.2 s, and 32 direct streams of `dd` took 1.13 and 1.29 s for the same 2.6 GB. No byte can be written before the tasks end.
**So this disk allows about 1.6 s, and the goals of 1.25 and 1.55 s lie below that.** On tmpfs A took 1.32 and 1.29 s, and B 1.79 and 1.26.

| Tried, in turn with those runs | A | B |
|---|---|---|
| The builder's own copy goes to the disk first | 1.63, 1.57, 1.77, 1.70 | 1.92, 1.47, 1.80, 1.71 |
| 16 builds at once on a node | 2.39, 1.56, 1.72, 1.70 | 2.25, 1.51, 1.82, 1.70 |

Neither was kept. The first run of each met a host that withheld CPU time. Two more were not built:

- Checking keys while the disk writes would give B 0.08 s. It needs a second rule for what a check has already covered.
- Holding the third copy back would let a majority end 0.35 s sooner. That only moves work past the reply, and leaves a new night with two copies for longer.

## A night that outgrows memory

14 million rows on three nodes and eight cores took 14.5 CPU seconds with 3 GiB a node, and 23.4 with 220 MiB. Spilling and merging the sorts took about 7 of those 9 more:
2 for the files, which hold plain entries, 3 for joining and merging those, and 1 for cutting them into columns again.

With 400 MiB and ten builds at once, the direct buffers ran out too, and the other copies filled fresh pages of the cache. They now bypass it from any buffer (486c8ed2).

| CPU seconds, in turn on a busy machine | Receiving copies | All |
|---|---|---|
| Before | 3.2, 4.1, 3.8 | 25.4, 29.3, 26.8 |
| After | 1.0, 1.1, 1.3 | 19.9, 26.0, 23.6 |

A build that spills costs 2.3 times as much, so a node now runs fewer at once if those then fit (fa9d3c2f). These are 20 million rows on an idle machine, in turn, with the job's own verification as the only check.

| Seconds (the nodes' CPU seconds) | All at once, spilling | Fewer, in memory |
|---|---|---|
| 32 cores and 2,200 MiB a node: six builds of ten | 2.22 (43.8), 2.25 (42.5), 2.11 (40.0) | 1.98 (33.9), 1.95 (31.5), 2.21 (34.7) |
| Eight cores and 600 MiB: one of two | 4.71 (33.4), 4.61 (32.1), 4.20 (29.3) | 5.06 (27.4), 4.43 (24.0), 4.83 (26.4) |

At one of two it was slower in two runs of three, so the rule needs more than half to fit. A night far beyond memory gains nothing by it. Next to try: spilling segments, which are a third of the size.

## Release 0.6.0

Seconds of each run, with CPU seconds in brackets. The first three rows ran in turn, after one untimed round, in which 0.5.0's B took 6.4 s. Their sums matched.

| | A | B | C |
|---|---|---|---|
| `3f90e34a` | 1.68 (31), 1.84 (29), 1.84 (33) | 1.61 (31), 1.81 (30), 1.99 (34) | 0.80 (13), 0.80 (12), 0.89 (14) |
| `0592e59` | 1.92 (34), 1.73 (32), 1.87 (36) | 1.91 (36), 1.82 (34), 2.07 (37) | 0.95 (17), 0.84 (16), 0.94 (17) |
| PostgreSQL 18.6 | 12.8, 11.5, 13.1 | 23.3, 22.0, 22.1 | 12.8, 13.5, 13.5 |
| `af58aeb0`, on a contended host | 2.00 (35), 1.93 (32), 2.57 (37) | 2.20 (36), 1.98 (34), 2.53 (39) | 0.95 (15), 0.94 (15), 1.19 (16) |
| `01e5c9d`, in turn with that | 7.20 (167), 5.84 (120), 5.71 (107) | 7.22 (121), 14.22 (124), 6.91 (97) | 4.08 (85) |

A limit of 28 s a run stopped `01e5c9d` twice during C, and once in its sums, so its answers were not checked.
Against 0.5.0 the nights take 0.87 of the CPU, where the goal was 0.65. Their wall time is within its spread, since the shared disk sets it.

## 0.8.0 against 0.7.0

`bulkhead bench run` with no flags ran three times for each, in turn, on 32 idle cores with no untimed run first. Every run's sums and checks passed.

| Seconds, and CPU seconds | 0.7.0 (`40f03082`) | `d0878a68` |
|---|---|---|
| A | 2.36, 1.87, 1.88; 50.0, 32.3, 32.2 | 1.78, 1.91, 1.94; 32.7, 33.4, 33.0 |
| B | 2.43, 1.93, 2.03; 39.3, 33.5, 33.5 | 1.75, 1.90, 1.75; 34.7, 35.4, 34.0 |
| C | 0.94, 1.05, 1.10; 18.9, 19.5, 19.6 | 0.93, 0.95, 1.08; 18.0, 17.7, 18.1 |
| CHECK TABLE | 2.41, 2.03, 2.20 | 1.30, 1.28, 1.38 |

The first run of 0.7.0 met a cold machine. Apart from it, an import takes 2% to 6% more processor time than before, and about the same time on the clock. The index takes 8% less processor time, and the check 40% less time.
