# Replicating staged files beside live writes

## Problem

A night of 20 million rows is about 2 GB of files on each of three replicas, and the whole import should take 3.5 s.
Meanwhile single-row statements, each waiting for a Raft fsync on the same disk, should keep a p99 under 100 ms.

## How files travel

CockroachDB sends each SST as the payload of a Raft command. A night's share of one shard would then sit in the log ahead of
every write to that shard. TiKV uploads files beside the log and checks them when it applies the entry, which is after the
point where the entry counts as durable. We built neither. Here files go beside the log, streamed while they are written,
and a replica refuses the entry until it has them. The leader proposes only when a majority does, so the log never waits for
a transfer. Files up to 64 KiB ride inside the entry.

## How files reach the disk

`BenchmarkLoad/2GB` writes 2 GiB through 48 shards to three replicas on one virtual disk, reads it back and logs it, beside
one stream of small writes. Each cell gives two runs on 32 cores. The machine was busy, so only large differences count.

| Method | Seconds | CPU seconds | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| Plain writes, then fsync (`b97e572`) | 2.4, 2.2 | 63, 32 | 36, 9 | 518, 450 |
| Start writeback after each MiB (`b97e572`) | 2.0, 2.2 | 17, 17 | 106, 112 | 267, 324 |
| The same, and wait for the MiB before (`b97e572`) | 2.3, 2.4 | 18, 19 | 86, 121 | 318, 240 |
| `O_DIRECT` (`b97e572`) | 5.0, 6.2 | 17, 17 | 165, 263 | 498, 511 |
| One queue for the node, 2 MiB at the disk | 4.8, 3.4 | 42, 21 | 5, 5 | 129, 34 |
| 4 MiB | 2.8, 2.9 | 17, 18 | 8, 9 | 96, 35 |
| 8 MiB | 3.3, 3.0 | 16, 20 | 27, 21 | 68, 83 |
| 16 MiB | 2.4, 2.7 | 18, 18 | 52, 53 | 118, 106 |

The last four rows are a draft of `da50ab1` with a fixed depth.

The guess was that pacing each file would do. It did nothing, because dozens of files are open at once and the fsync queues behind
their sum. The median follows the bytes that the whole node has at the device. `O_DIRECT` was expected to be cheapest, and was
slowest; with it the writer waits for the disk, and the read-back has no cache.

`da50ab1` keeps 4 MiB at the device if rows were logged in the last second, and 32 MiB otherwise. An import beside traffic pays
about a third more for its disk time. Three later runs, at load averages of 36 to 51, gave a p99 of 136, 400 and 87 ms.
The goal is not yet shown for whole statements: with a real import at `ca2f361` and a load average of 40 to 55, inserts had a p99
of 1.1 s, reads (which sync nothing) 0.9 s, and inserts on the idle cluster 0.3 s. That points at waiting for a core, and needs a quiet machine.
[Statements beside a bulk job](live-latency.md) has those runs, and why the depth is no longer fixed.

## Small imports

192 small files on three replicas took up to 234 ms and 4.6 CPU seconds. We blamed fsync, and then the folder's lock, and a folder for
each shard barely helped. `perf` showed two thirds of the time spinning in ext4's search for an inode that was not recently
deleted, which it does when it has no journal. Creating one file at a time (`3579ff4`) took three alternating runs from 97, 215 and
234 ms to 60, 76 and 120 ms, with under a third of the CPU.

## What the tests on real processes found

- Draining stalled an insert for 2.0 s. Two causes were possible, and `c28f542` fixed both: Raft silently declines to campaign while
  a change of members is unapplied, and a replica that could not lead made proposals wait. The next three runs gave 37, 503 and 33 ms.
- A leader with a full disk could not take an entry's files, and kept leading, so the import aborted although a majority had room.
  Once it gave way, an insert still waited 10 s, behind the replica that lacked the files. With both fixed (`ca2f361`) it waits 0.2 s.
