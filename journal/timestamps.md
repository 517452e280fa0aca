# Timestamps, and how nodes reach the catalog

## Problem

Every statement needs a timestamp, and must know which schema and which loads go with it. If those come from different
sources, a reader can have a timestamp from after a publish and a table from before it.

## Options

| Option | Why not |
|---|---|
| Hybrid clocks and schema leases (CockroachDB) | Safety would rest on a bound on clock skew, and a dead node's lease holds up a migration. Not built. |
| An oracle that reserves a window of wall time (TiDB) | No consensus round for each batch, but a timestamp says nothing of the schema, and a deposed oracle is stopped only by a lease. Not built. |
| (etcd revision, counter), with one linearizable read for each batch | Chosen (f43b745). |

The read returns the revision, the election key and the revision of the last table change together. A node fetches tables only when that
last one has moved, and then only those that changed. A successor first rewrites the election key, so an old oracle finds out in the
very read that would have given it a revision.

The worry was that this read waits behind etcd's fsyncs while an import fills the disk. On one shared disk, with three metas, three
nodes and 20 million rows going in, a timestamp took 1.4 ms at the median, 5.6 ms at p99 and 70 ms at worst; idle, 1.3, 2.1 and 5 ms
(e85869d, a probe every 2 ms, load average about 70). That is good enough, so progress reports stayed in etcd.

## Who is elected

etcd's election recipe holds a lease, and a successor waits for it to run out after Raft has already chosen a new leader. Here
etcd's leader is the elected meta, so the stall is Raft's election and one write. Other metas hold a call until the election
ends, so no caller is backing off at that moment.

Stall in timestamps, median and worst of 12 (`BenchmarkTimestampStall`, e85869d, load average about 60):

| Heartbeat / election timeout | Killed | Paused | SIGTERM |
|---|---|---|---|
| 100 / 1,000 ms, etcd's defaults | 1,471 / 1,937 ms | 1,206 / 3,994 ms | 21 / 216 ms |
| 50 / 500 ms, chosen | 723 / 825 ms | 776 / 877 ms | 28 / 156 ms |

Single runs outside the benchmark saw 1.5 s and 2.2 s with the chosen values. A shorter timeout was not tried, since a slow fsync
also holds up the leader's heartbeats. The two imports above caused no election. Slow disks later [did](slow-metas.md), and the timeout was split in two.

## Nodes don't use etcd's client

With it, each node would have gRPC watches and an etcd lease, on one more port to secure. gRPC probes a silent peer at most
every 10 s, which is too slow to get round a paused meta. So nodes make six kinds of call over the members' own RPC. All are safe to
repeat, so a call that gets no answer in 500 ms also goes to the next meta.

One long poll both watches the small shared state and renews the node's lease, which lives in the elected meta's memory. Its clock
leaves out the time for which the meta itself was paused. Joins are batched on the meta, and a node spaces its polls while the map is
changing. 1,000 clients that start at once have 8,000 shards placed and marked born in 7.2 s, for 18 CPU-seconds on the meta, and
then cost it 0.21 cores (`BenchmarkThousandNodes`, b066cda). The profile is flat: encoding the map for each client is 18%, and TLS handshakes 9%.

## Later

Five batches a second made the linearizable read wait for etcd's syncs after all. [Writes beside a season's jobs](writes-beside-jobs.md) says what replaced it.
