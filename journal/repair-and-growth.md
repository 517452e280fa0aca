# Repair and growth

**Problem.** A tester (a model) showed five limits of 0.5.0. The smallest disk set the capacity, with 65% of a cluster free. A lost zone left every shard at two replicas.
A rebuild took the median insert from 8 ms to over 100 on a narrow link. A cluster that began on three nodes could give data to 144. And a meta could not move while the cluster served.

Except where numbers are given, the options were weighed on paper, and only the chosen one was built.

## Room

| Option | |
|---|---|
| Weigh replicas by the disks' sizes | A node with five times the disk would do five times the work from the first night on. It also misses what other programs take. |
| Move replicas off a disk once it is full | Too late: a move needs room in the log, and a night fails meanwhile. |
| **Spread by count, and limit a disk that fills ahead of the others** | Chosen. Nodes tell their disks in the polls that they make anyway, and a roomy cluster records nothing. |

The first idea for the limit was a number of replicas. Adding shards would have made it eight times too small for a moment, so it is a share of one copy of the data.
In a model of three small and three large disks that fill to 80%, no replica moves twice (`TestSmallDisksDoNotSetTheCapacity`).

## A lost zone

A zone counts as lost once most of its nodes are away, and not only when all are. Otherwise its last node, or the first to return, would get a replica of every shard.
The price of the rebuild is that a write may be confirmed within one zone. Before it, every write was in both, but any further fault stopped the shard.
One test asked that a lost machine's replicas are never doubled on another. Its successor asks that only until all of the machine's nodes are away.

## A zone on full disks, and its return

Nine machines with 17 of 24 GB used lost a zone during an index build. A fault in compaction made their free space swing, and showed five faults here. A model of 400 nodes showed a sixth.

| Fault | Now |
|---|---|
| A node took replicas up to the very level at which it would give them away, so equally full nodes passed them round. | Copies stop at 75%, and replicas leave at 85%. A shard with a replica down stays. |
| A passing dip in free space moved replicas. | The roomiest reading of 30 s counts. |
| A replica that still awaited its copy counted as full, so a rebuild made the data seem a third smaller. | It does not count. |
| Logs for the absent zone were dropped, though their files were mostly hard links that cost nothing. | Only unshared files count, and 2% of the disk is always allowed. |
| Eight snapshots arrived at once, filled the disk, and failed together. | A tight disk takes one at a time. |
| The plan read only the targets. A zone of 133 nodes that returned during its rebuild got 1,802 copies for 800 shards. | A member that still has its replica gets it back: 16 copies. |

The first five are 8005ca17, and the last 0865f473. The room that a running job will need is not counted, other than by the quarter that copies leave free.

`test/fleet/lostzone.py` rehearses a lost zone under a season, with the elected meta in that zone. Each run had 8 busy cores, and ended with right sums and a clean CHECK TABLE.

| Nodes | The zone | From another node's restart to a full scan | Copies |
|--:|---|--:|---|
| 36 | Frozen for 57 s | 10.0 s | None |
| 36 | Killed, and rebuilt | 2.9 s | 73 for 72 shards |
| 60, with the timers of 400 | Frozen, and back as its rebuild ran | 10.6 s | 113 for 120 shards |
| 9, three runs | Killed for six minutes, with no rebuild | 3.7, 6.0 and 13.7 s | None |

In the third run the zone's loss cost 40 elections for the 40 shards that it led, and the restart 6. The rebuild and the return cost 242.

The last row showed two more faults. A node that had received its log counted as fit, and got its shards' leadership and jobs' work a minute before it had applied that log (264de64e).
And a long log was read with one lookup for each entry, at a start and under the leader's lock. Those seasons filled the cores even before the return, so they could not show what the fixes gain.

A smaller trial did, with both fixes at once. One of three nodes missed about 150,000 inserts, and came back on one core beside 300 inserts a second. Each is one run, on a disk in memory.

| | Another node's restart meanwhile | 99% of inserts, in the worst 2 s of the return | Caught up after |
|---|--:|--:|--:|
| Before | 11.6 s | 7.5 s | 19 s |
| After | 1.6 s | 0.21 s | 16 s |

**Still open.** A checker (a model) brought a zone back after 22 s, in the middle of its rebuild. It took 74 s to be whole, for a reason that was not found, and a backup stalled.
Its nodes were never called slow, probably since they had missed under 256 entries of each log. Every restarted replica [now counts](bugs/node-that-missed-few-entries-gets-work-too-soon.md) until it has caught up.

## Pacing

No fixed limit suits both 200 Mbit/s and 25 Gbit/s, so copies follow the delay of pings, as LEDBAT does. The quickest of four pings counts, less twice the time by which the process wakes late, since a busy processor is no queue.

Four nodes moved a table of 2 million rows beside one inserting connection. These are three runs each, in turn, on 8 busy cores, with all traffic on one loopback device.

| Link | | The move | 90% of inserts took under | Inserts meanwhile |
|---|---|--:|--:|--:|
| 200 Mbit/s, 50 ms queue | 0.5.0 | 6.5 to 7.6 s | 119 to 165 ms | 98 to 117 |
| | Paced | 7.6 to 7.7 s | 37 to 71 ms | 243 to 303 |
| Unlimited | 0.5.0 | 1.8 s | 32 to 36 ms | 66 to 68 |
| | Paced | 2.4 to 2.5 s | 13 to 28 ms | 65 to 126 |

The 0.6 s that a free link loses is probably the climb from the first pace of 16 MiB/s.

## Five replicas

Counting a shard's zones ranks three, one and one as high as two, two and one. So placement now counts the pairs that are apart.
Four of five replicas go on as four of five metas do, once the fifth's lease has lapsed. The simulation of restarts runs that rule on five replicas with one bad disk at a time.

## More shards

Keys begin with their shard, so a split would rewrite every page. Empty shards are appended instead, and new tables get them.

- **A new shard waited for all three of its nodes**, like any whose replicas have just started. One fault would have left it unable to start, with every job's end waiting for it.
  A process that saw the shard being added has forgotten nothing of it, so a majority of those now go on alone.
- **A table must not reach a node before its shards do.** They are opened once every live node has polled past them, and a node that was away gets its lease back only then.
- **Balancing by count** could put several of an old table's few replicas on one node. So the plan balances the first shards, then those and the next, and so on.

Three nodes grew under a batch a second and an inserting connection, and one node was killed as the shards were added. All were processes on 8 cores that other work shared.

| Grown to | Runs | Shards | At rest after | Longest write | Errors | CPU s for 2 million rows | On a cluster made at that size |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 60 | 2 | 240 | 18 to 19 s | 1.04 s | 0 | 7.0 to 8.6 | 8.7 to 14.5 |
| 150 | 1 | 600 | 18 s | 0.84 s | 0 | 29 to 32 | 22 to 28 |
| 200 | 2 | 800 | 25 s | 1.05 s | 0 | 23 to 36 | 31 to 55 |

The last two columns are for a new table, three nights a run. The machine's noise is larger than any difference between them.

An existing table keeps its shards until it is [rewritten](online-rewrites.md).

A later trial grew to 200 under the same traffic, and then moved the table of 2 million rows with `ALTER TABLE … FORCE`. One node was killed before the shards were added, and one during the move.
In two runs the move took 11 and 13 s, and no statement failed. The longest write took 1.3 and 1.5 s, and the longest batch 9 to 10 s, both while 197 processes started on the 8 cores.

| Three nights of 2 million rows | Shards | CPU s |
|---|--:|--:|
| Grown, with at least four shards a node | 800 | 28 to 32 |
| Grown, with a new cluster's count (efd94c18) | 400 | 20 to 21 |
| Made at that size, twice | 400 | 18 to 24 |

Those nights were too small to time. So three grown clusters of 200 and three that were made at that size were started in turn, and each loaded 8 million rows three times, into tables that had been moved if it had grown.
The grown ones took 5.7 s (4.4 to 6.4) and 40 CPU s, and the others 5.6 s (4.2 to 7.2) and 40 CPU s. Those are medians of nine, on 8 busy cores.

## The roster of metas

A restarted meta must know the others before etcd runs, and its disk may be old. So the roster is a catalog record, of which each meta keeps a copy and shows the version.
Flags count until the first change, and again if the operator has changed them, so a full stop can still move all metas.

- An added meta is not counted until it applies. Otherwise a fourth would raise the quorum, and stop the catalog until it ran.
- A lone meta that grew, and later loses its disk, still has flags that name only itself. The others therefore send their roster to any meta that is behind.
