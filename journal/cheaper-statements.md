# Cheaper statements

## The problem

On a node that gets ten statements a second, a read by key cost the cluster 3.6 ms of CPU and an INSERT 12.6. The goals were 1.5 and 6 ms, and under sysbench on eight cores 40,000 reads or 4,000 inserts a second. None was reached with its 32 connections.

| Three alternating runs | `c35dbc9c` | After |
|---|--:|--:|
| Reads a second | 17,000, 12,400, 14,800 | 23,400, 17,600, 19,900 |
| Inserts a second | 2,540, 1,880, 2,060 | 3,000, 1,960, 2,430 |
| A lone read, ms of CPU | 3.7, 3.4, 3.6 | 2.6, 2.4, 2.5 |
| A lone INSERT | 14.0, 11.2, 12.6 | 11.4, 10.7, 10.7 |

The last two rows are from before `ba87e2d9`, on 12 nodes. Reads leave three cores idle, since each waits for a timestamp. With 128 connections one run gave 38,400 reads and 4,410 inserts, and the old code was not run so.
In one run of `BenchmarkRushHour` on 32 cores, the elected meta took 3.6 cores for 10,000 reads and 5,000 writes a second, and 99% of them took 41 ms.

Counts below are from `TestALoneStatementSendsAndSyncsLittle`: nine nodes, one meta, and a new revision of the catalog twice a second.

| | Messages before | After |
|---|--:|--:|
| Read by primary key | 29.6 | 3.8 |
| By unique key | 38.8 | 6.3 |
| UPDATE | 57.4 | 39.8 |
| INSERT with a unique key | 63.3 | 44.6 |

## Reads without barriers

A replica asked a majority again after any revision of the catalog, and after any commit to one of 256 slots. In a large cluster that is every read. The question also woke the shard for a second of heartbeats, which cost five times the question.

| Option | Outcome |
|---|---|
| Leases | A clock would be part of safety. |
| The meta returns log positions with each timestamp | At 15,000 writes of shards a second, each of 400 nodes would get 400 positions with each timestamp. Asking for one shard's does not serve the second hop of a unique key. Every way of publishing would have to report too. Not built. |
| The meta returns each shard's highest term | Terms rarely change, but commits and publications would still have to report them. Not built. |
| A new leader announces itself before it logs anything, and the meta returns the time of the last announcement | Chosen, in `4e938bf3`. It is one number, and covers commits, loads and whatever else is logged. Any election costs every shard one more barrier. |

A successor can commit its predecessor's last entries without an announcement, and a follower can then confirm them. So a leader with unapplied entries still asks. A change of the map also ends the shortcut, which is only slack. A new meta counts its first timestamp as an announcement, and so does the upgrade from 0.7.0.

The price is one call to the meta before a new leader's first write. A leader that cannot reach the metas takes none. Followers go by the old rule, which serves small clusters' local reads. This change alone accounts for the first two rows above.

## Sleeping sooner

A leader now lets its shard sleep at the first tick after a request, if all are in step. Other reasons to wake still last ten ticks, since a follower needs those to take over from a leader that has lost its lease. A message that only raises a commit index no longer has a timer, and leaves with that tick's heartbeat. These two account for the last two rows. A frozen leader of such a shard is now noticed by the next request, and no longer by its followers first.

## Each revision is noted once

Each node had three disks note a revision before its first commit there. At 20 revisions a second, nearly every commit paid. Now whoever has noted one tells the meta, which passes that on with timestamps. Only the commits of the first few milliseconds take notes.

Having the meta take the notes would make that exactly once, but one slow disk would then hold up every commit of the cluster. Not built.

## The point path

`a1683be0` remembers a connection's reads by key. Planning and parsing were 25% of a node's time under sysbench, and the executor 5%. It keeps the session's tries, snapshots and limits, and falls back to the planner for any value that a conversion or a collation could bear on.

My wrong guess was that this would double the rate. What is left is flat: Pebble's seeks 30%, the reply's system call 15%, the scheduler 8%, and the rest in pieces of 2%.

## Wake-ups

Sockets and marks use system calls that do not wake Go's monitor thread (`b547139c`). Calls to the metas and between them need no goroutine of their own (`ba87e2d9`). A node's requests for AUTO_INCREMENT values share a call. A log keeps its last 16 short entries, which Raft read back from Pebble at each commit. These were not timed one by one.

| Tried or weighed | Outcome |
|---|---|
| One thread for each member | A lone read fell from 2.4–2.6 ms to 1.9–2.0, and from 39 wake-ups to 20. An INSERT fell from 10.7–11.4 ms to 8.9–11.1. But any compaction would then delay each hop by 10 ms. Not kept. |
| Six threads for a node and two for a meta, under sysbench | 13% less CPU for a read, and the same rate. Not kept. |
| Holding entries back while the leader's log syncs, so that they share a packet | 2,540, 2,190 and 2,270 inserts against 3,000, 1,960 and 2,430. No gain. Not kept. |
| A Resolve that waits to share a sync | It saves at most 3 of 12 syncs, and only on a busy node. A read by the new unique key would wait for it. Not built. |
| Sending entries to one follower first | It saves 2 of 12 syncs, but a write would no longer go by the quicker follower. Not built. |
| Filters for seeks in plain files | A large store's filters take longer to load than a block. Not built. |

Halving the wake-ups took only a fifth off. So a lone statement mostly pays for running cold code in four to eight processes, and only fewer hops would change that. An INSERT still has 12 syncs.
