# One core coordinates 400 nodes

## Problem

[On 96 machines](a-night-on-96-machines.md) a call cost the coordinator about 0.7 ms, and its core was full while tasks ran. So what else grows with the fleet?

Every call and frame was counted by name, on 69 to 100 processes with an address each, so that all of them work. They imported up to 80,000 small files from an object store.
The machine was overloaded, so the counts hold but the times do not. **No change below has been timed by itself on real machines.**

## What grew

| Found | On 400 nodes, by extrapolation | Change |
|---|---|---|
| Early tasks stayed a third of the usual size | 9,200 tasks | They grow with the listing: 6,100 (242b01e2) |
| The probe for outages called each shard, every 10 s | 3,200 calls each time | One call a node (d4fb80f7) |
| CHECK TABLE made 19 calls a shard to compare replicas | 61,000 calls | A replica makes them: 3,200 (9dab635a) |
| Every job began with an empty pull between all pairs, for the connection | 160,000 calls | A node dials only where it has none (2700ef11) |
| A pull of 200 KB waited for a credit, and its end was a packet of its own | Two round trips a pull | One (2700ef11, 848ec0d8) |
| All first builds asked the metas at once, and then pulled from eight sources at a time | 50 pulls in turn | They ask after the gather, which takes 16 turns (848ec0d8) |
| Each pull brought its codebooks again, and each got buffers in every sort | 4,800 codebooks a shard | Equal ones are kept once. `BenchmarkNode` leaves 72 MB of garbage a shard, not 89, in the same time (437ac435). |
| The history read back the marks that it had just written | 0.97 CPU seconds, measured | 0.53 (d7131175) |
| A night beside an index build read everything before it claimed, and then asked every node for its results | The fleet idles during the claim | It claims once the build has ended, and keeps its results (37420f30) |

Two faults would have cost more than all of these.

- The one disk stood still for nine seconds, and idle nodes took every build that waited for it as overdue. They built 1,184 shards for 720. At most 48 such builds now run again at once (e24ffcb4).
- A coordinator whose polls lag loses its job, and a successor would list the files again. This was found by reading, and never seen. From 100 nodes on it now has one to three seconds to recover (9be9fa21).

## The size of tasks

[The model](idle-ends-of-a-night.md#the-model) of 399 machines now has the listing and the coordinator's core. These are the seconds that the encoding loses, as means of 20 seeds. The constant was chosen on those same seeds.

| Early tasks grow up to | Kept ready on each node | Calls | Lost | With lapses |
|---|--:|--:|--:|--:|
| 11 MB, as before | 8 | 9,240 | 2.79 | 3.09 |
| 11 MB | 4 | 8,910 | 2.55 | 2.91 |
| 33 MB | 8 | 7,200 | 1.53 | 1.63 |
| **41 MB** | 8 | 6,110 | 1.45 | 1.60 |
| 49 MB | 8 | 5,160 | 1.66 | 1.81 |
| 65 MB | 4 | 5,760 | 1.43 | 1.77 |
| 98 MB | 4 | 3,880 | 2.00 | 2.96 |

## Not built

- **Sending a node's next build ahead.** The guess was that nodes wait long for the coordinator. In the traces of 96 machines the median gap between two builds was 9 ms.
- **Fewer pings.** The coordinator pings a node that has been quiet for a second, which is about once a build. Pinging later would leave a busy node less time to answer.
- **Moving the history to another node.** Sending it the files would cost a good part of what is left.

## A rehearsal

399 processes with an address each, in three zones, shared 32 cores and one disk (6aa593a0, one run). They had 3,192 shards, and two nights of 100 million rows in 80,000 files, the first racing an index.
Sums and CHECK TABLE passed, and no job changed its coordinator. The nights took 53 and 38 s, the index 22 and the check 29, which says nothing of real machines.

The coordinator asked for 9,966 builds where 9,576 were needed, and 16 calls failed and were repeated. Pings were its commonest message, at 28,000, since every call took many times as long as it should.
The first night's claim took a second while all nodes idled. It sent the plan that had already been saved, and no longer does. That gain was not measured.
