# Statements beside a bulk job

## Problem

With 500 statements a second beside jobs B and C, inserts should keep a p99 under 100 ms. On a quiet 32-core machine at
`3ddd979` they did not. Running the same cluster on tmpfs split the causes (three runs each, ms):

| Insert p99 | B | C |
|---|---|---|
| On the disk | 165, 141, 139 | 578, 777, 2,093 |
| On tmpfs | 182, 82, 118 | 553, 107, 86 |

So the cores alone used up the allowance: 48 builders and 96 file receivers shared 32 of them. And the disk added much more in C.
Sampling the device showed why. After about 13 GB of writes in one run it often falls from 2.3 GB/s to 0.4 GB/s, with flushes of 120 to 250 ms.
A fixed 4 MiB at the device for each node ([replication](replication.md)) was right for one speed only.

## Choice

**Cores.** While a node has served a statement in the last second, bulk goroutines pay for the time that they run from a token
bucket, which fills at a fraction of the node's cores (`internal/base/yield`, `f0e1383`). It is CockroachDB's elastic CPU limiter
without the feedback loop. Two other ways were considered and not built. A lower OS priority does nothing about Go's own run
queues, and Linux ranks threads only within a session, which each node has to itself. A semaphore of running builders would
be held across waits for S3, the disk or a paused peer, and 16 shards through 7 slots leave a ragged last wave.

**Disk.** The depth of the queue follows the Raft log's latency: it shrinks by 30% when an append takes over 12 ms, and grows by
half a buffer otherwise (`attach/depth.go`). That also works for nodes that share a disk and cannot see each other's queues.

## Tuning

Three runs each, on a quiet machine. The last row ran on another, noisier one.

| | B, seconds | B, insert p99 | C, seconds | C, insert p99 |
|---|---|---|---|---|
| No bucket, fixed depth (`3ddd979`) | 3.9, 4.2, 4.5 | 165, 141, 139 | 5.1, 5.5, 6.4 | 578, 777, 2,093 |
| 0.7 of the cores (`83b8a9e`) | 6.1, 6.1, 5.7 | 82, 79, 74 | 8.1, 9.3, 6.4 | 290, 216, 280 |
| 0.55 of the cores | 5.9, 6.2, 5.9 | 64, 60, 63 | 5.1, 8.0, 8.0 | 231, 217, 227 |
| **0.55, and a slow disk rests** (`df9e482`) | 7.1, 6.8, 7.6 | 74, 69, 77 | 7.7, 5.7, 10.2 | 122, 69, 344 |

The smaller share cost no time, since the disk is the limit. In C even one buffer for each node kept the slowed disk full, so once
appends take over 20 ms the disk now rests between writes, for up to four times as long as each took. That lowered C's median insert
from about 80 ms to about 30 ms. Three runs don't show that it lowers the p99, and **C still misses 100 ms in two runs of three**. The price is that
a disk whose fsync always takes over 20 ms gives a job a fifth of its time while rows are being written.

What remains are stalls of 0.15 to 0.4 s, which a queue that reacts can only follow. Next would be a disk of its own for the Raft
log, or a commit that needs one round of the log and not two.

## What failed

The first version made B take 49 s. A builder paused both in the sorter and in the file writer, on two accounts, and each was
charged for the time spent waiting on the other. Its p99 looked excellent. A goroutine now has one account.

## A paused leader

A statement that had reached a paused leader waited out the connection's 5 s, though another was elected in about 1.5 s. A shorter
timeout would cancel long scans on a node that is only crowded. So after 250 ms a call pings its node, and leaves only if that is
silent and another replica names a different leader (`store/remote/watch.go`). The slowest insert across a pause fell from 5.0 s
to 1.7 s, in one run each.
