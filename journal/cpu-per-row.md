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
`third_party/snappy` takes that module's place, and forwards three functions to klauspost/compress, which writes the same format.

| | Compress and decompress | Stored bytes a row |
|---|---|---|
| golang/snappy | 511, 524, 519 | 104.9 |
| **klauspost's** | 337, 301, 332 | 108.4 |

Its better mode gave 2.5 bytes a row less than golang/snappy, and took twice as long as that to compress.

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

## What is left

Over a third of a row is decimal digits, which Snappy cannot shorten. Packing two to a byte should save a sixth of the stored
bytes, but reading a string would then need a copy. It was not built. Neither was an SST writer of our own, which could
emit the 20 constant bytes of each entry as a back reference without searching for them.
