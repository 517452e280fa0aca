# Copying staged files

## Problem

On one-core machines a byte between nodes costs 9 ns, and copying a shard's files to its replicas and their disks was over half of the build.
On 400 of them, a replica that had been [left behind](partial-faults.md#a-member-that-is-only-somewhat-slow) spent the job's last 10 s fetching
files of which it had already been sent a part.

A row has 45 bytes. Two copies must cross the network, or three if the builder holds no replica, and three must reach a disk. Only the builder's
is read again soon. So the least is one pass through the page cache, and two through TLS to a device.

## The page cache

64 streams wrote and synced 2 GiB in all to one virtual disk, with nothing else in the program. Three runs on a busy machine:

| Method | Seconds | CPU seconds |
|---|--:|--:|
| Through the page cache | 0.58, 0.75, 0.64 | 5.1, 4.7, 5.1 |
| `O_DIRECT`, 1 MiB at a time | 1.32, 1.38, 1.47 | 0.5, 0.6, 0.6 |
| **The same, from huge pages** | 0.57, 0.56, 0.70 | 0.2, 0.2, 0.2 |
| From huge pages, 256 KiB at a time | 0.61, 0.70, 0.72 | 0.8, 0.7, 0.6 |
| From huge pages, after `fallocate` | 0.49, 0.63, 0.57 | 0.2, 0.2, 0.2 |

An [earlier trial](replication.md#how-files-reach-the-disk) had found `O_DIRECT` slowest, and blamed the wait for the disk. The cause was the buffer:
a MiB of ordinary memory is 256 pieces to the device, and the page cache had been handing it large ones. The first draft of this change made the same mistake.

So a replica receives into huge pages and writes directly, but for the last 32 KiB, which the link reads. The builder writes through the cache, for its
read-back. If it holds no replica, its copy is never written back or synced, and goes once a majority has the file. ([Later](fresh-pages.md) most of a builder's files passed the cache too.)

`BenchmarkLoad/2GB-alone` puts 6 GiB on one disk, for which the table above gives 1.7 s. Two runs each, at a load average of 60 on 32 cores:

| | Seconds | CPU seconds |
|---|--:|--:|
| Before (`232f176`) | 1.95, 2.53 | 25.6, 17.7 |
| **A star, written directly** (`97d6dde`) | 1.65, 2.03 | 11.2, 11.4 |
| A star, through the cache | 1.68, 1.99 | 14.5, 14.7 |
| A chain, written directly | 1.82, 1.86 | 10.6, 10.2 |

Beside small writes their p99 was 46 to 94 ms, from 122 to 182, though the members' transport also changed between those runs.

## Star or chain

Both move the same bytes. Six nodes, each pinned to a core of a busy machine, built 12 million rows in 3.6 and 3.4 s as a star, and in 3.5 and 3.2 s as a
chain. That is within the noise. The star is the default, since in a chain a slow replica holds up the one behind it, and must send as well as receive.
That chain answers only when all its replicas have the file. `BULKHEAD_COPIES=chain` and `BULKHEAD_COPIES=buffered` choose the other designs at `97d6dde`.

On 24 one-core machines, two nights of 90 million rows then took 23.1 and 22.8 s (and 22.1, 23.1 s) as a star, 26.1 and 24.4 s as a chain, and 23.6 and 27.3 s
as a star through the page cache. Both other designs were removed.

## A slow replica

Streams used to share the writer's buffers, so a slow peer held the writer up, and had to be judged and cut off. Now each stream reads the file as it
grows. That is one more copy for each peer, under 1% of a job's CPU, and nobody waits: the debts, the shared budget and the 15 s without streams are gone.

A file has no name until its last byte, so a replica that meets an entry cannot tell whether the file is on its way. It asks the nodes that are sending to it,
and fetches only if none has it in a stream. If it then waits half a second, it lets others lead. It no longer waits for a heartbeat to be sent the entry again.

`BenchmarkImport` in `test/links` took 8.6 s with a stuttering node, 9.1 at 50 Mbit/s, 8.8 at 200 and 4.6 at 1,000, against 2.3 undisturbed. The last figures for the old
rule were 13, 9.1, 7.9 and 5.4. These are single runs, and the pipeline changed in between, so they show only that nothing much was lost.

## Syncs and the link

A replica synced each file and its folder. It now syncs the folder once, when the leader asks whether it has the files, which gives that round trip a use.
A shard of three files takes four syncs in place of six, and the link one more. Traced over two nights and an index, the logs added 1.3 for each replica and load.

In a profile of the six pinned nodes, staging was 7.6% of the import's CPU, without the reading of its sockets, and the link 0.6%. The link was left as it is.

The disk is [rationed](live-latency.md) for a second after rows are logged. A link or a collection counted as rows, so one load could throttle the next (`eaef947`).
That was found by reading, and its cost was not measured.
