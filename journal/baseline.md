# The baseline, and where the time goes

The baseline is commit `01e5c9d`, the first that ran the three jobs end to end. On a quiet 32-core machine, taking turns with
PostgreSQL and with `83b8a9e` ([method](measurements-0.6.md)):

| `01e5c9d`, three runs | Seconds | CPU seconds |
|---|---|---|
| A | 3.87, 4.18, 4.75 | 96.4, 95.0, 99.2 |
| B | 3.83, 3.89, 4.31 | 98.7, 91.7, 98.9 |
| C | 5.34, 5.16, 5.98 | 75.9, 70.5, 77.0 |

Its closing sums are slow, so these runs were stopped after C and their rows were not checked.

Later commits made sorting and compression cheaper in their own benchmarks, and moved none of these figures beyond their ranges.

## The disk is the limit

A night is about 6.5 GB on three replicas, and here they share one disk. Sampled twice a second at `4eceeb1`, it took 2.0 to 2.7 GB/s
throughout the build, while up to half of the cores idled. It can take nothing during the 0.9 s of encoding, since a shard's files need
every task's output. That makes 3.6 s at best, and four times PostgreSQL's speed would be 3.2 s. On tmpfs, at `69bd46f`, A took
3.3 and 3.4 s, and 6.4 s on the machine's first run.

In most runs the disk fell to 0.4 GB/s early in C, after about 13 GB of writes, with flushes of 120 to 250 ms. The cause is outside
the machine, and was not found. The fastest C on this disk took 3.0 s, and the slowest 7.7 s, with the same binary.

## The CPU

`perf` over the nodes during A, on a busy machine, before the faster Snappy:

| Share | Work |
|---|---|
| 39% | Sorting and writing SSTs. Snappy is a quarter of it. |
| 18% | Parsing and encoding |
| 13% | Receiving the other replicas' files |
| 12% | Reading back and verifying |
| 5% | Pulling the shuffle |
| 13% | Sending, switching threads, collecting garbage and the rest |

Across these rows the kernel has 31%, and its largest part, 10%, is zeroing new pages.

## What failed

| Tried at `f0e1383` | Guess | Result |
|---|---|---|
| Drop received files from the page cache once written | Reused pages are cheaper than new ones | A took 103, 101 and 102 CPU seconds against 94, 93 and 98, alternately. B lost 1 to 7. Removed by `df9e482`. |
| Huge pages under large buffers | Fewer faults and TLB misses | On a busy machine they saved 0.2 µs a row of user time, and added 0.6 µs in the kernel. Removed. |

## What to try next

- Fewer bytes. zstd makes a row a quarter smaller, but took 5 µs a row through Pebble ([layout](sst-layout.md)). Its fastest level, on the
  cores that idle, might pay.
- Write sooner, by building half of a night's input while the other half is encoded. That doubles the files and deepens the stack.
- A disk for each node, as a real cluster has. It was not measured.

Fewer bytes was the answer, though not by zstd: see [runs.md](runs.md).
