# The shuffle: pull or push, direct or relayed

## Problem

Every task makes entries for every shard, and each shard is built on one node. So all the data crosses from workers to
builders, and with N nodes there are N × N pairs. Two questions: who starts the transfer, and whether it goes straight.

## Pull or push

**Pull** (first built): a worker keeps its output. When all tasks are done, each builder asks every worker for its
shards. Encoding and shuffling don't overlap.

**Push** (c8a9a16, removed by 9edf1fd): when a task ends, its worker sends each node its part, while other tasks parse.
The worker still keeps its copy, or a lost builder would cost every task.

Three nodes on one 32-core machine that was doing other work, 10 million rows, data on tmpfs, run alternately:

| | Import, s | Its CPU, s | Index build, s | Peak memory of a node |
|---|---|---|---|---|
| Pull | 1.49, 1.49, 1.56 | 40.1, 40.0, 41.0 | 0.67, 0.66, 0.68 | 1.3 GB |
| Push | 1.66, 1.57, 1.68 | 44.8, 41.6, 40.3 | 0.72, 0.76, 0.85 | 1.6 GB |

Pull stays. Overlap only helps when something idles, and here the network is CPU like everything else. Push also stores
two thirds of the data twice, must know the builders in advance, and makes a call per task and node, where pull makes one
per worker and batch of shards. Push was not measured on a network that is slower than the cores; it could win there.

## Direct or relayed

The first run with 400 node processes on one machine took 500 CPU seconds for 10 million rows, of which the rows
explain 40. In the profile TLS handshakes alone were 30%: 160,000 connections, each used for 8 KB.

**Relayed** (bea5777): workers stand in rows and shards in columns. The node at each crossing pulls its row's entries for
its column and keeps them as one more output. A builder then pulls from one column. Each node calls about 2√N others, and
every byte travels twice. A relay is a worker with an unusual task, so retries, spilling and lost outputs needed no new code.

400 processes of 200 MiB, 50 million rows in 80,000 files, on tmpfs, one run each:

| | Import, s | CPU, s |
|---|---|---|
| Direct | 38.9 | 986 |
| Relayed, all of a node's shards in one batch (bea5777) | 14.9 | 451 |
| Relayed, batches sized by the cost of a pull (ec80e07) | 11.5 | 351 |

The direct run is worse than its handshakes explain: they starved nodes for five seconds, and nine were taken for lost.

Both stay, because the better one depends on the bytes for each pair: from 32 workers on, the shuffle is relayed when a
direct pull would carry less than 256 KiB.

## Plain or packed

A row is 131 bytes of entries. On one machine sending and receiving them costs about 0.2 µs, but between one-core machines each byte was put
at 10 ns. Both codecs ran on the same frames of job A, on a busy machine:

| | Bytes a row | Packing and unpacking, µs a row | Pays from |
|---|---|---|---|
| s2 (not committed) | 92 | 0.43 | 11 ns a byte |
| **Pages, as in the files (`225526d`)** | 41 | 0.79 | 9 ns a byte |

So in CPU the gain is small at best, against a guess of 0.5 µs. What decides is the link. Three nodes on 12 cores, 8 million rows,
with the loopback of a network namespace limited by `tc`, alternately:

| All links together | Plain: build, s | Packed: build, s | Plain: CPU, s | Packed: CPU, s |
|---|---|---|---|---|
| No limit | 2.8, 2.2 | 2.7, 3.0 | 24.1, 23.6 | 26.8, 26.4 |
| 10 Gbit/s | 2.2, 2.3 | 2.1, 2.3 | 26.4, 23.7 | 27.0, 28.1 |
| 3 Gbit/s | 3.9, 3.9 | 2.6, 2.7 | 26.8, 27.6 | 28.8, 28.6 |

Packing draws level at about 0.8 Gbit/s a core, and wins below it. So a pull is packed if its two nodes have different `--machine` values.
On a fast network that costs a tenth more CPU than it need. On 100 one-core machines with 200 million rows, the build took 18.4 and 16.4 s plain, and 13.6 and 15.4 s packed, in turn.
Task output is kept plain, because in a large cluster a task has too few rows for each shard to fill a page.

## What went wrong

- **Large batches.** Batches were first made as large as possible, to save pulls. On small nodes eight shards then shared the
  sort memory and all spilled, and with one batch per node a fast machine had nothing to take from a slow one.
- **Stragglers by the mean.** On a crowded machine the first units finish quickly and set a low mean, so healthy
  ones can be run twice. A straggler must now also have outlasted the finished units. This went in with the smaller batches, so its share
  of that gain is unknown.
- **Waiting for each other's timeouts.** When a worker was cut off, builds that queued for memory each waited their own five seconds
  for it. A 0.3 s import took 30.8 s, which the fault suite caught. One failed pull now answers for those queued behind it.

## Also decided

- **Entries carry no file or line.** That would add 8 bytes to each, for the sake of an error message. After a duplicate,
  workers search their kept output for the key and read only those tasks again.
- **Generated ids take two passes.** A task that meets a missing AUTO_INCREMENT value only counts. The job then reserves one
  block, and those tasks run again. That costs a second parse, and gives ids in file order with one catalog write,
  where a reservation per task would put 24,000 records in the catalog.
