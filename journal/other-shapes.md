# Other formats and tables

## Problem

Everything was tuned on one table, as CSV. The aim was that no other input falls below a third of its rate per CPU-second.

## What was found

All of the benchmark's formats and shapes passed when first run ([figures](shapes-0.3.md)). The guess had
been that long prefixes or one common value would hurt the radix sort. They don't, since it skips the bytes that tied keys share.

The worst gap was one that the benchmark cannot show, because its case-insensitive keys are ASCII. Any other character went
through normalisation and several table searches each time. Its codes are now remembered (`6a5017a`). `BenchmarkCollatedKey`,
ns for a key of 20 characters, three runs:

| | Before | After |
|---|---|---|
| Cyrillic | 2,140 to 2,312 | 236 to 314 |
| Japanese | 2,329 to 2,955 | 253 to 287 |

A row's key is made again to verify it, so one such index had cost more than the rest of the import.

Tasks were sized by stored bytes, so a task of gzip files held three times the rows of one of plain files. A file now weighs
four times its size if it is compressed, and three times if it is Parquet (`45fc432`). Reading each file's real size would cost
a request for each file.

## After pages: what the gains cost elsewhere

Pages, the new shuffle and the splitter were tuned on the standard table. So `bd53d07` and `43bddc1` took turns on new seeds, on a
shared machine at a load of 40 to 90. Every format and shape gave the right sums, and took 6% to 29% less CPU for job A, except
the wide one, which took 4% more (one pair each).

Then came tables that the benchmark lacks, each read back whole and compared with its files. None was wrong. CPU seconds of the import, one run each:

| Table | Rows | `bd53d07` | `43bddc1` | After the changes below, two runs |
|---|---|---|---|---|
| Four plain columns | 2,000,000 | 3.9 | 2.6 | 3.3, 2.7 |
| The same, with two defaults and four CHECKs | 2,000,000 | 38.4 | 35.7 | 7.5, 6.5 |
| A JSON column, 190 bytes a row | 500,000 | 12.9 | 14.1 | 4.1, 4.2 |
| 60 columns, 93% NULL | 1,000,000 | 5.3 | 7.3 | 6.2, 5.8 |
| 200 columns | 150,000 | 5.8 | 7.8 | 6.0, 6.2 |
| 2 KB of prose | 150,000 | 6.4 | 6.2 | |
| Six doubles | 1,500,000 | 7.8 | 6.2 | |
| Three case-insensitive keys beyond ASCII | 1,500,000 | 13.7 | 15.3 | |
| No primary key; AUTO_INCREMENT | 2,000,000 | 4.0; 5.2 | 4.3; 4.8 | |
| 20,000 files | 100,000 | 2.7 | 3.1 | |
| One row in eleven bad | 1,000,000 | 2.9 | 3.2 | |

No change here was aimed at the NULLs or the 200 columns, so take a quarter as noise. The two worst gaps were both older than pages.

- **CHECK** (`927db8a`). The engine parsed a constant date again for every row. Filters already compared stored values, so the two now share that code.
  It may only pass a row: the engine still judges the others, and words the refusal. What is left above is the CHECK that calls `CHAR_LENGTH`.
- **JSON** (`2017c0f`). Each value was validated, built into a tree and printed. It is now rewritten token by token, and a seeded test holds that to the engine's text.
- **One huge gzip file** is inflated on a second core. Encoding 2 million rows took 1.84 to 2.06 s against 2.46 to 2.76 in four pairs, at the
  same CPU. The guess had been a saving of a half, and it was a quarter.

## Long rows and memory (`ca72f44`)

At 200 and 256 MiB, nodes peaked at 182 and 228 MiB over 30 million rows, ten indexes, wide rows, wide Parquet and 19 interleaved nights.
Rows of 15 MiB broke the limit. A node's peak in MiB, with 40 of them:

| | `--memory` | Import | Link and index build | CHECK TABLE |
|---|---|---|---|---|
| `bd53d07` | 200 | 192 | 446 | 190 |
| `43bddc1` | 200 | 269 | 508 | 377 |
| `ca72f44`, three runs | 200 | 200 to 227 | 181 to 191 | 197 to 212 |
| `bd53d07` | 256 | 288 | 446 | 254 |
| `ca72f44`, three runs | 256 | 230 to 246 | 217 to 242 | 225 to 241 |

Fewer copies alone left 393 and 430 at 256 MiB, where two builds fit side by side. So tasks report their longest row and a run's head
keeps it, and builds and scans reserve by that. Most of the index build's peak was the link before it: every shard opened its staged
file at its first page, at the same moment. It is now opened at its head. The import still reached 257 once, so a task's
block with such a row now goes to disk.

That was not enough on a busy machine, where the test reached 259. Only about 130 MiB was live: Go's limit is soft, and a collector that is short
of CPU lets several dead copies pile up. With three nodes squeezed onto three cores, 12 runs peaked at 229 to 267. Collecting at once after each
row that exceeds a thirty-second of the limit brought 12 more runs to 201 to 216.

## Progress within a task

The coordinator asks each node once a second how far its tasks are, and past 100 nodes less often, so that it makes about 100 calls a second.
These figures don't count against the stall limit: a task that keeps starting again would move them for ever.

## Not solved

- At 200 MiB, rows of 4 MiB stay within the limit, and rows of 8 MiB reached 211. Pebble's writer holds two copies of a page, and packing two more.
- `SELECT *` over rows of 1 MiB took a 200 MiB node to 649 MiB and 65 CPU seconds, against 512 and 30 at `bd53d07`. We blamed the engine for buffering rows,
  and each round of a scan opens a page on every shard. Keeping long values out of pages would change the stored format.
  The memory was not the engine's, though: three batches of our own counted rows and not bytes. With those bounded, 600 such rows peak at 185 MiB,
  by primary key and through an index, against 657 and 847 before.
- Mostly-NULL tables take about a sixth more CPU than before pages: 5.8 and 6.2 against 5.0 and 5.2, in turns.

## Whole imports against 0.3.0

The aim was 1.5 times 0.3.0's speed at the median of twelve formats and shapes, and none slower. At `fa933de` the median was 1.35 (1.18 before), and free text and small files were slower.
[After the last change](#after-the-last-change) it was 1.5 on one machine and 1.46 on another. **The aim is missed: free text was 0.92 and 0.48 times as fast.** The disk slows at its place in the run, but even away from there it gains nothing.

`test/shapes/run.sh` imports each into an empty table on three nodes, and checks sums, CHECK TABLE, duplicates, and 2,000 whole rows against 0.3.0's.
Most have 8 million rows; wide and free text 1.5 million; the 40,000 small files 2 million. Each pair of columns is from one virtual machine with 32 cores and one disk
that ran nothing else, in turns. Seconds, of every run:

| | 0.3.0 | Before, `486133e` | 0.3.0 | `fa933de` | Times as fast | CPU seconds, medians |
|---|---|---|---|---|---|---|
| CSV | 1.75, 1.20, 1.19 | 0.98, 0.90, 0.97 | 1.60, 1.17, 1.12 | 0.81, 0.79, 0.86 | 1.44 | 28.0 to 14.5 |
| TSV | 1.47, 1.11, 1.14 | 1.07, 0.88, 0.92 | 2.96, 1.13, 1.11 | 0.82, 0.80, 0.72 | 1.41 | 27.2 to 14.2 |
| gzip | 1.64, 1.48, 1.53 | 1.23, 1.16, 1.23 | 1.55, 1.39, 1.37 | 0.82, 0.94, 0.99 | 1.48 | 33.9 to 17.1 |
| Zstandard | 2.31, 1.50, 1.50 | 1.28, 1.27, 1.34 | 2.29, 1.47, 1.45 | 0.90, 0.99, 0.90 | 1.63 | 35.3 to 18.3 |
| Parquet | 1.52, 1.41, 1.38 | 0.84, 0.86, 0.97 | 1.47, 1.33, 1.31 | 0.84, 0.95, 0.88 | 1.51 | 30.8 to 14.2 |
| JSON Lines | 1.58, 1.40, 1.52 | 0.94, 1.24, 1.00 | 1.47, 1.36, 1.40 | 0.80, 0.86, 0.86 | 1.63 | 34.5 to 16.2 |
| Wide | 1.00, 0.99, 0.91 | 0.93, 0.91, 1.04 | 0.96, 0.89, 0.86 | 0.87, 0.85, 0.90 | 1.02 | 20.0 to 15.9 |
| Text key | 1.31, 1.12, 1.09 | 0.91, 0.99, 0.95 | 1.32, 1.07, 1.01 | 0.78, 0.91, 0.83 | 1.29 | 26.4 to 15.0 |
| UUID key | 1.69, 1.37, 1.39 | 1.61, 1.43, 1.29 | 1.63, 1.33, 1.26 | 1.03, 1.16, 1.14 | 1.17 | 31.6 to 22.4 |
| Free text | 1.48, 0.98, 0.96 | 0.98, 1.08, 3.02 | 0.99, 0.97, 0.89 | 1.36, 2.55, 1.65 | 0.59 | 19.9 to 20.3 |
| Small files | 1.14, 0.70, 0.77 | 0.87, 0.62, 1.11 | 1.00, 0.67, 0.69 | 0.89, 0.93, 0.87 | 0.78 | 11.4 to 7.0 |
| 100 rows: median (range) of 9, then of 15 | 0.08 (0.07 to 0.12) | 0.09 (0.08 to 0.11) | 0.08 (0.07 to 0.11) | 0.08 (0.07 to 0.11) | 1.0 | 0.6 to 0.5 |
| UUID key, cluster on a tmpfs | | | 1.36, 1.38, 1.36 | 0.95, 0.93, 0.93 | 1.46 | 34.7 to 22.0 |
| Free text, the same | | | 0.83, 0.84, 0.83 | 0.90, 0.85, 0.85 | 0.98 | 20.2 to 19.5 |

### After the last change

The same, on another such machine. In 0.3.0's second run the cores waited 51 s for their host, and in `988f660`'s second 10 s. In the others they waited under 3 s.

| | 0.3.0 | `988f660` | Times as fast | CPU seconds, medians |
|---|---|---|---|---|
| CSV | 1.81, 1.22, 1.28 | 0.82, 0.90, 0.83 | 1.54 | 29.2 to 15.0 |
| TSV | 1.39, 1.17, 1.21 | 0.79, 0.88, 0.87 | 1.39 | 28.4 to 14.4 |
| gzip | 1.67, 1.56, 1.50 | 0.79, 0.97, 0.87 | 1.79 | 37.6 to 16.6 |
| Zstandard | 2.21, 1.84, 1.59 | 0.84, 1.06, 0.96 | 1.92 | 41.7 to 18.0 |
| Parquet | 1.51, 1.58, 1.41 | 0.79, 0.96, 0.91 | 1.66 | 35.6 to 14.6 |
| JSON Lines | 1.60, 1.70, 1.50 | 0.83, 0.92, 0.90 | 1.78 | 39.4 to 16.3 |
| Wide | 1.03, 1.02, 0.95 | 0.82, 0.95, 0.99 | 1.07 | 22.8 to 17.6 |
| Text key | 1.29, 1.32, 1.15 | 0.66, 0.88, 0.89 | 1.47 | 31.3 to 14.9 |
| UUID key | 1.69, 1.68, 1.48 | 1.08, 1.38, 1.24 | 1.35 | 39.1 to 23.2 |
| Free text | 1.09, 1.25, 0.99 | 2.03, 1.19, 1.07 | 0.92 | 22.5 to 19.8 |
| Small files | 0.79, 0.93, 0.78 | 0.85, 0.48, 0.42 | 1.65 | 13.2 to 6.7 |
| 100 rows: median (range) of 15 | 0.09 (0.07 to 0.11) | 0.08 (0.07 to 0.10) | 1.1 | 0.6 to 0.5 |

In the first run, the builds of free text and of small files still stalled, with no more CPU time.

To see whether free text writes more, it then ran alone after the warm-up case. It does not: the two wrote 1,692 to 1,694 MiB, and 1,716 to 1,720 in 0.3.0.
That host withheld 7 to 50 s in each run, so these seconds show only that nothing stalled:

| | 0.3.0 | `988f660` |
|---|---|---|
| On the disk | 1.69, 1.16, 1.20 | 1.47, 1.01, 1.29 |
| On a tmpfs | 1.17, 1.37, 1.14 | 1.22, 1.10, 0.88 |

The scheduler and the direct reads changed again, so `083165c` ran all cases on a further machine. No run waited over 6 s for its host.

| | 0.3.0 | `083165c` | Times as fast | CPU seconds, medians |
|---|---|---|---|---|
| CSV | 1.83, 1.22, 1.17 | 0.86, 0.78, 0.91 | 1.42 | 28.8 to 14.6 |
| TSV | 1.39, 1.13, 1.11 | 0.78, 0.81, 0.86 | 1.40 | 26.9 to 14.1 |
| gzip | 1.74, 1.46, 1.43 | 0.85, 0.84, 0.89 | 1.72 | 34.8 to 16.4 |
| Zstandard | 2.26, 1.49, 1.51 | 0.94, 0.92, 0.96 | 1.61 | 35.7 to 17.7 |
| Parquet | 1.57, 1.33, 1.38 | 0.81, 0.89, 0.87 | 1.59 | 32.4 to 14.1 |
| JSON Lines | 1.62, 1.37, 1.46 | 0.79, 0.89, 0.89 | 1.64 | 35.9 to 15.8 |
| Wide | 0.98, 0.87, 0.95 | 0.85, 0.93, 0.88 | 1.08 | 21.0 to 16.0 |
| Text key | 1.28, 1.12, 1.17 | 0.70, 0.78, 0.84 | 1.50 | 29.3 to 14.6 |
| UUID key | 1.75, 1.42, 1.67 | 0.97, 1.17, 1.47 | 1.43 | 36.6 to 22.3 |
| Free text | 1.04, 1.03, 1.09 | 2.17, 2.58, 1.15 | 0.48 | 21.0 to 20.5 |
| Small files | 0.84, 0.74, 0.77 | 1.19, 0.48, 0.45 | 1.60 | 12.4 to 6.9 |
| 100 rows: median (range) of 15 | 0.08 (0.07 to 0.12) | 0.09 (0.07 to 0.12) | 0.9 | 0.5 to 0.5 |

So `1f836d4` did not cure the stall. It is all in the build, adds no CPU time, and had been seen only on a disk and after the other ten imports.
So two orders took turns on one more machine, with the disk sampled five times a second:

| | Free text | UUID key | Small files |
|---|---|---|---|
| The usual order, `3440c53` | 2.07, 2.25, 2.96 | 0.97, 1.25, 1.24 | 0.90, 0.99, 1.13 |
| Free text first, `083165c` | 3.25, 1.03, 1.08 | 1.05, 1.53, 1.53 | 0.77, 0.93, 0.93 |

**The stall goes with the place in the run, and not with the shape.** In five runs, about 23 s in, the disk fell to 270 to 540 MiB/s with up to 118 requests waiting, whichever case was running.
In the machine's first run, which followed the writing of the files, it did so at 5 s, which is the 3.25. A run writes 14 GB.
The likely cause is a limit on the virtual disk's sustained rate, which 0.3.0 is too slow to reach. That was not tested with a plain writer.

### Each change

Those runs hold other work on the pipeline too. The readers' own gains are from `BenchmarkRead` in `bulk/encode`, in CPU ns a row, in turns on a busy machine where plain CSV moved between 166 and 236.

| Change | Cause | Before | After | The limit |
|---|---|---|---|---|
| `e31cb14`: a DEFLATE decoder | The library fetches a byte at a time: over a quarter of the job's CPU | 923, 867, 886 | 410, 454, 409 | On 50 MB each of CSV, prose and JSON it took 111, 76 and 67 ms; libdeflate's program 115, 65 and 44; the library 420, 272 and 224 |
| `e959825`: Zstandard decoders are reused | An 8 MiB window was made for each file | 913, 931, 886 | 365, 446, 305 | The `zstd` program alone takes 178 ns or more for such a row |
| `f495726`: one loop for JSON's usual members | Five calls for each member | 382, 385, 400 | 394, 301, 371 | Within the noise here. Whole jobs encoded in 0.26 s against 0.38, where CSV went from 0.24 to 0.19. |
| `c8f8d6d`: opening and planning small files | Each open judged its whole path; 40 endings were tried on each name; names went through `%q` | Opening 20% of the job's CPU; planning 0.23, 0.20, 0.19 s | 3.6%; 0.13, 0.09, 0.13 s | |
| `6446da5`: a piece's start is guessed from 16 KiB | 256 KiB were parsed twice | 2.4% of the wide job's CPU | Not measured alone | |
| `1f836d4`: a job's record of its files is no live traffic | That transaction made every import cut its own disk queue from 32 buffers to 4 or fewer, for a second. 0.3.0 wrote no such record. | 12 appends rationed the disks in a one-row import | None | |

### What failed, and what is left

- A faster DEFLATE library for Go (`intel/fastgo`) could not be fetched, so it was not compared. Entries of two literals gain up to a quarter on prose and CSV, and nothing sure on JSON.
- Keeping a Zstandard decoder for one task was written first, and dropped untimed: a task has only a few files.
- The stalls of free text and small files were first put down to deleting the earlier cases' tables. Those are kept for two minutes, longer than a run.
- Every shape stores about as many bytes as in 0.3.0, and the three copies share a disk of about 2 GB/s. So the build, 0.5 to 0.9 s of each job, gains little from less CPU.
- Free text gains nothing even on a tmpfs. Snappy, TLS and copying are its largest costs, and those are as they were. Wide tables need a fifth less CPU, spread evenly over the steps.

## 0.6 against 0.5.0

`SCALE=2 test/shapes/run.sh` ran three times for each release in turn, on 32 cores and a new seed. All checks passed. The host withheld 49 s from the new code's first run, and up to 14 s from the others.

| Seconds (CPU seconds) | `0592e59` | `c1bb62be`, with the limit on sorts |
|---|---|---|
| `csv` | 0.55 (11.5), 0.50 (8.8), 0.46 (8.1) | 0.56 (8.9), 0.48 (8.2), 0.47 (7.8) |
| `tsv` | 0.68 (13.9), 0.51 (9.2), 0.50 (8.7) | 0.65 (9.7), 0.55 (8.4), 0.49 (8.1) |
| `gzip` | 0.65 (13.6), 0.62 (10.9), 0.52 (9.8) | 0.73 (10.5), 0.53 (9.4), 0.54 (9.2) |
| `zstd` | 0.67 (14.1), 0.57 (10.6), 0.53 (10.0) | 0.61 (11.1), 0.51 (9.3), 0.54 (9.6) |
| `parquet` | 0.52 (9.1), 0.53 (7.9), 0.55 (7.6) | 0.54 (8.9), 0.52 (7.8), 0.49 (7.8) |
| `jsonl` | 0.48 (10.3), 0.61 (9.6), 0.51 (9.3) | 0.64 (10.2), 0.54 (9.3), 0.51 (9.0) |
| `wide` | 0.65 (12.5), 0.61 (10.1), 0.54 (9.3) | 0.59 (9.3), 0.48 (8.4), 0.49 (8.6) |
| `text-key` | 0.54 (10.7), 0.47 (8.7), 0.45 (8.3) | 0.48 (8.4), 0.48 (8.2), 0.55 (8.4) |
| `uuid-key` | 0.72 (15.1), 0.72 (12.8), 0.64 (12.0) | 0.81 (12.3), 0.62 (11.5), 0.66 (11.6) |
| `free-text` | 0.71 (14.5), 0.73 (11.0), 0.70 (10.4) | 0.82 (14.2), 0.59 (10.1), 0.72 (11.2) |
| `small-files` | 0.56 (9.0), 0.47 (7.1), 0.42 (6.3) | 0.62 (7.3), 0.42 (6.5), 0.49 (6.8) |
| `large-files` | 0.48 (9.5), 0.45 (8.1), 0.43 (7.5) | 0.47 (9.0), 0.41 (6.9), 0.44 (7.1) |
| `100-rows`, 15 runs | 0.08 to 0.12 | 0.03 to 0.06 |

No shape is slower by more than its runs differ, but only `wide` and `100-rows` are clearly faster. Five medians are 0.01 to 0.04 s higher: `tsv`, `jsonl`, `text-key`, `free-text` and `small-files`.
Median CPU is 1 to 15% lower, except for `free-text`, where it is 2% higher.
