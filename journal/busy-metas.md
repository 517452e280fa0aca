# Starting 1,000 nodes against small metas

## Problem

1,000 nodes did not start against one-core metas ([fleet.md](fleet.md), section 2). The elected meta's core was full, and leases
lapsed and returned without end.

## First try: less work (2a88fe8)

Each node marked its shards born with ten calls and a write of its own, and the meta encoded every change anew for each poll.
Now joins and births share a few paced writes, and a change is encoded and compressed once. 200 nodes with 4,000 shards start on 12
writes and 75 KB each. In `BenchmarkThousandNodes` the meta's CPU fell from 21.8 s to 10.9 s, one run each on a busy machine.

We announced that as the fix, and it was not. With 1,000 real processes, and three metas that shared one core with a busy loop, neither
build started within 60 s, in three runs each.

## What it was: no way back from a backlog

1,000 catalog clients against three metas that shared a core with four busy loops showed it. After 30 s the elected meta's
connections fell from 2,000 to under 500, while its share of the core stayed full. A node hung up after 5 s of silence, which closed the
connection. The retry needed a TLS handshake, which costs several calls, and by the time that it was served the node had hung up again.
Calls to the other two metas were relayed, each on a new connection. Nodes that had yet to hear the cluster's size used a small
cluster's timeouts. So a meta that once fell 5 s behind did only handshakes from then on.

59fbbae makes the work finite:

- A call outwaits a busy meta, and one that loses the race to another meta runs to its end. Both keep their connection.
- A node that has not heard the size assumes a large cluster.
- A meta relays 64 calls at a time, apart from held polls.
- The lease clock queues behind the calls, so a backlog slows it.
- One node creates root, where all had raced to.

The same clients then started in 39 s with a sixth of a core for the elected meta, and no lease lapsed. Before, none had after 75 s.
These are single runs, and the five changes were not measured apart. The 1,000 real processes started in 25 s beside the one busy loop (2ce87c6).

The price: a node that starts while its first meta is silent waits 5.5 s for the next, not 2.5 s.

HTTP/2 would keep the connection when a call is given up. It was not built, since it would be a second transport beside
[the one for all other calls](member-rpc.md).
