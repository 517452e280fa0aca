# CPU per row

## Problem

On one-core machines an import takes as long as its CPU. Profiles of three real nodes importing 20 million rows came to
3.5 µs a row, and were flat:

| Step | µs a row | Largest part |
|---|---|---|
| Parse, convert, encode, partition | 0.81 | Converting, 0.20 |
| Pull | 0.22 | |
| Sort and derive | 0.58 | Fetching entries in key order, 0.20 |
| Write the SSTs | 0.82 | Snappy, 0.39 |
| Read back and verify | 0.50 | Snappy, 0.14 |
| The rest, mostly sending and receiving files | 0.57 | |

## Method

The machine was shared, and the same binary's total moved by a fifth between runs, which is more than any one change. So each
change was judged by the functions that it touches, in alternating runs of `perf record` on three nodes with 4 million rows
and 9 shards, which makes shards as large as the benchmark's. Figures are ns a row, one for each run.

## Kept

**A faster Snappy (`238d892`).** Pebble imports `github.com/golang/snappy`, and has no option for another compressor.
`third_party/snappy` took that module's place, and forwarded three functions to klauspost/compress, which writes the same format.

| | Compress and decompress | Stored bytes a row |
|---|---|---|
| golang/snappy | 511, 524, 519 | 104.9 |
| **klauspost's** | 337, 301, 332 | 108.4 |

Its better mode gave 2.5 bytes a row less than golang/snappy, and took twice as long as that to compress.

It was removed for 0.4, once loads stored pages and Snappy was left with plain entries only. `BenchmarkRewrite/unpack`, which
writes nothing else, took 9.46, 9.87 and 9.85 s of user CPU with it and 10.25, 9.86 and 9.49 s without, in alternating runs on a
busy machine. That is no difference that these runs can show, and not worth a `replace`.

**Sorting in key ranges (`83aacef`).** Prefetching waits for page-table walks, so a sort of more than 12 MiB first copies its
entries into ranges, cut at sampled keys. The ranges reuse the memory that the copy empties.

| | Sorting and all copying | Of which prefetching |
|---|---|---|
| In place | 827, 709 | 274, 194 |
| Ranges of 512 KiB, from 4 MiB | 715, 755 | under 30 |
| **Ranges of 2 MiB, from 12 MiB** | 727, 678 | 35, 44 |

The guess was a gain of 200 ns. Finding each entry's range and copying it takes back two thirds, and what is left is near the noise.

## Not kept

| Tried | Result |
|---|---|
| Huge pages under large buffers (`f0e1383`) | Prefetching fell to 66 and 105, but the kernel's part rose from 1,251 and 1,291 to 1,897 and 1,944. Zeroing huge pages took 760 in this virtual machine. |
| Profile-guided optimisation | Go code outside Pebble took 1,828 to 1,883 with it, and 1,829 to 1,871 without. Pebble's fell by about 40. That is 1%, for a second compilation of every dependency: six CPU-minutes. |
| Pebble's older table format 2, which does less for each entry | About 40 less. Not worth depending on an old format. |

## A second round, before the files

With [packed files](sst-layout.md) on their way, the steps before them were half of job A. `perf` over the whole three-node run,
20 million rows, in three alternating pairs on a busy machine, in CPU seconds:

| | Encode | Serve, pull, sort and derive |
|---|---|---|
| `bd53d07` | 14.9, 18.0, 19.0 | 17.2, 16.7, 20.6 |
| `f4e4778` and a few commits more | 11.3, 14.0, 16.1 | 14.2, 16.2, 17.8 |

That is 0.28 µs a row, and the second column owes some of it to the cheaper closing of packed files. The aim was 0.8: the guess was that copies and branches held it, but the profile is flat, and most of it is
plain instructions, at about 50 for each step of each field.

| Kept | ns a row, before and after, in single runs |
|---|---|
| [Filing entries under key ranges as they arrive](sorting.md) (`dc13683`) | Pull, sort and derive: 805, 720 |
| Text that the reader has validated skips the parser, and digits are read eight at a time (`635d1bb`) | Convert: 220, 120 |
| The splitter lists its marks first, and knows which 64 bytes are not ASCII (`635d1bb`) | Split: 130, 105 |
| Short strings are copied as 32 bytes, with no call (`635d1bb`) | Too small to tell from the noise |
| A new filter is written before it is read (`f4e4778`) | Its page faults: 85, under 5 |
| Untouched ballast, a 64th of Go's limit, so that the collector starts later | Collector and write barriers: 50 to 65, 10 to 15 |

`GOGC=400` did about as much as the ballast, but would let garbage grow to four times a job's buffers.
The filter's cost was found by accident. Reading a fresh page maps the kernel's zero page, and the write that follows must replace it on every core.

**Fresh memory** costs 0.17 µs a row, half for the tasks' output and half for the sorts. The output cannot be freed before its
shards are staged, or a lost builder would cost every task. And with 48 shards on 32 cores all the sorts run at once, so only
the derived indexes find pages to reuse. Ten threads that each filled 300 MiB took, in CPU seconds a GB:

| Page faults | `MADV_POPULATE_WRITE` | Huge pages |
|---|---|---|
| 0.80, 0.63 | 0.67, 0.71 | 4.3, 5.2 |

This virtual machine seems to give whole free huge pages back to its host, which would explain why they failed twice before, and why a
machine's first run is slow.

**Idle cores.** On a quiet machine only 15 to 20 cores ran during the first 0.4 s of the build. Stacks at context switches showed threads
waiting for the Go heap's lock, which is held while the heap maps another 4 MiB. So the pool now makes its buffers in slabs of up to 16 MiB.
In two alternating pairs on a busy machine, pulls waited 37.8 and 16.2 thread-seconds before, and 7.0 and 5.7 after; tasks 10.4 and 7.0, then 2.7 and 1.0.
The effect on a quiet machine was not measured apart.

On the quiet machine the ballast shortened encoding (0.84, 0.74 and 0.75 s without it; 0.79, 0.69 and 0.69 s with it), but job A's CPU did not
move: 75.8, 66.1 and 68.8 s against 76.2, 67.1 and 69.0. That machine's first run took 120, of which 23 were zeroing pages.

Blocks of 256 KiB in the shuffle's writer, with 128 ranges of 16 KiB pages in the sort, were meant to fit the second-level cache.
Pull and sort took 16.9 and 15.8 CPU seconds with them, and 14.6 and 16.2 without.

## Where that leaves it

At `73d8860` job A took 71 to 76 CPU seconds on one quiet machine, against a goal of 71. On another, at `b88575d`, six runs took 63 to 72, so the
goal lies within the difference between hosts. No step stands out any more. Next to try: start fewer sorts at once, so that later ones reuse the
pages of earlier ones (fresh memory is 0.17 µs a row); and derive the digests from a page's columns, without joining each entry first (reading back is 0.4 µs).

## Misses in the sort

In 0.6 the profile is still flat: only `memmove` has over 3% of the program's own time. Three places waited for memory. Figures are milliseconds of whole imports, one for each run on a busy machine.

| Tried | Where it waited | What the change itself took | |
|---|---|---|---|
| As it was, on 11 million of the fleet's rows | A page's dictionary: 378, 434, 464 | Spelling: 170, 214, 192 | |
| Prefetch instructions for a batch's free text | 310, 406, 372 | 252, 240, 266 | Dropped |
| **Plain loads of it** (b1fbe374) | 190, 170 | 296, 242 | Kept: about 14 ns a row |
| As it was, on 14 million of `bench data` | Reading keys: 148 to 206 | Prefetching: 110 to 168 | |
| Prefetching the next bucket while one is emitted | 288, 210, 258 | 94, 86, 110 | Dropped |
| Plain loads of each bucket | 44, 50, 44 | 344, 366, 330 | Dropped |

The files of `bench data` never had the first wait, and gain nothing.
