# The layout of staged files

## Problem

A shard's files are written to three disks and cross the network twice, so their bytes cost about as much as making them.
At 143 bytes a row, 20 million rows are 8.6 GB of writes: over 4 s on a disk that takes 2 GB/s, more than the whole import
should take. The aim was files as small as possible, with sort, write and read-back under 1.3 µs a row.

## What was tried

`BenchmarkLayout` in `internal/bulk/stage` writes the same 400,000 sorted rows, with three entries each, in memory on one core of an
AMD EPYC. Sizes are exact. Times moved by up to a third from run to run, since the machine was shared. At `8b6632d`, with 32 KiB blocks:

| Layout | Bytes a row | Write, ns a row | Scan, ns a row | Uncached seek, µs |
|---|---|---|---|---|
| Rows, uncompressed | 196.5 | 257 | 57 | 4 |
| **Rows, Snappy** | **102.1** | 489 | 161 | 22 |
| Pebble's columns, uncompressed | 179.4 | 442 | 73 | 5 |
| Pebble's columns, MinLZ | 122.8 | 494 | 98 | 10 |
| Own key schema, uncompressed | 143.4 | 569 | 74 | 5 |
| Own key schema, Snappy | 119.2 | 588 | 123 | 11 |
| Own key schema, MinLZ | 113.3 | 641 | 124 | 9 |

The own key schema kept versions in a column of numbers, which Pebble stores once a block when they are equal. Pebble does not
allow MinLZ in the row format.

Block size, for rows with Snappy, after filters grew to 24 bits a key (`conflict-check.md`):

| Block | Bytes a row | Uncached seek, µs |
|---|---|---|
| 4 KiB | 117.4 | 6 |
| 16 KiB | 107.5 | 16 |
| **32 KiB** | **104.9** | 26 |
| 64 KiB | 102.9 | 49 |
| 32 KiB with zstd | 76.9 | 87 |

## Decision

Rows, Snappy, 32 KiB. It is the smallest layout that is affordable, and it needs no code of ours. zstd saves 28 bytes but took
5 µs a row to write. A seek of 26 µs is small beside a statement's round trips.

The guess was that making the version free would win. It lost: in the row format an entry's version, trailer and tag are the
same bytes every time, so Snappy folds them into one back reference. The columnar format instead adds two offsets of two bytes to
each entry, which do not compress. On one shard of generated shipments a unique entry took 20.1 bytes in rows and 26.7 in columns.

## Result

`BenchmarkShard` takes about 1.05 µs a row to sort and write, file system included, and 0.38 µs to read back and verify.
That misses 1.3 µs. Snappy is 0.4 µs of it, and the rest is spread thin. With 16 MiB to sort in it takes 1.36 + 0.37 µs.
A faster Snappy came later: see `cpu-per-row.md`.
This layout now holds only plain entries. Loads are stored as [runs of pages](runs.md).
