# What a tick waits for on 400 machines

## The problem

In 0.8.0 a batch took 4.9 s on 400 one-core nodes, against an estimated limit of 0.7. [Relays](relays.md) had since taken the rows and the fan-out off the loader.
At `7a341146` a batch still took 1.8 s with no job, 99% took 5.6, and 11 beside the night. The logs of that run showed four causes.

| Seen | Cause |
|---|---|
| Staging was nine tenths of a tick, and the median machine 28% busy. | Most slow ticks waited for one of three machines that lost 60% of their time to their hosts. The metas never called them slow. |
| Such a node often took 500 to 950 ms to pack, of a call of 600 to 1,100. | Packing computes and allocates. Any replica can do it. |
| At rush hour the table changed hands every 2 s, and ten loaders ticked at once. | A loader raced idle nodes whenever a tick took a second, and lost by the work that it was doing. |
| A new loader took 1, 2, 1 and 9 batches while twenty waited. Nearly all of the slowest batches were among those. | It began with a quarter of the largest tick, which is 50 kB a node there. Stragglers kept that from growing. |

## How to do without a late leader

| Option | Outcome |
|---|---|
| Repeat its call on another replica (1110ee17) | Built. It spares the leader the packing and the check, but not the log. It is for a node that is late once. |
| Have a follower take the lead during the tick | Not built. After each new leader, the next read of every shard in the cluster must ask a majority. |
| The late node gives up its leads by itself | Not built. No other node would hear of it, so reads would go on reaching it, as a follower. |
| Lower the metas' bar for a slow node | Not built. A slow node also loses its jobs and its output, which costs a night seconds. |
| **The loader marks it in the map as crowded (3a600cdc)** | Chosen. Its partners share its leads, and every gateway and relay follows. Its work in a night is unchanged. |

A marked node leads nothing, so nothing shows whether it has recovered. Marks so end by the clock, together, and one that is still late costs two more slow ticks.

## What each change gains

The model is 36 node processes with 288 shards, five batches and 200 statements a second. Two nodes are stopped for 120 ms in every 124. Each figure is one run, in turn with the others, and every sum was right.

| On three crowded cores, ms | Median batch | 99% of batches | 99% of updates |
|---|---|---|---|
| fa9e5355 | 1,197, 1,035, 1,658 | 2,615, 1,898, 5,587 | 911, 707, 1,612 |
| A gateway waits for three quarters of the relays (683fc247) | 1,663, 1,353, 1,010 | 3,711, 3,566, 3,280 | 3,194, 1,090, 743 |
| Late leaders are passed (3a600cdc) | 896, 698, 900 | 3,799, 1,457, 2,124 | 337, 428, 369 |
| Late calls are repeated (1110ee17) | 721, 797, 860 | 1,974, 1,590, 1,999 | 189, 395, 384 |

The pace alone makes the median batch wait 500 ms. On 32 idle cores, passing leaders took it from 975, 962 and 825 ms to 866, 963 and 811, which is within the noise: a node with a core to itself probably does most of its work in the 4 ms.
**The first and the last change show no gain in this model**, whose stragglers never change. On the fleet a repeat won in 22 of the 26 slow ticks beside the night. What the first call would then have taken is not known.

These were not measured alone:

- A fleet's ticks begin at their full size (7515d943), and have twice the room (d57d3327).
- The next tick may begin after half of the last one's time, if the median node has time (8371e824). Overlap at a fixed pace was not built: ticks beside a night would be three times as many.
- A loader with relays races only for time that no node explains (3a600cdc, d028e193).
- A batch names its shards by a set (f5ad1c95). The loader had decoded 3,200 numbers for each.

## What a tick costs a node

With 18 nodes, 144 shards and five batches a second, a tick cost each node 25 to 33 ms and 70 packets. Each of its 24 replicas logs two entries, and gets one run for each index.
The entries of the eight shards that a node leads share one write of the log. A tick makes no flush of its own. On the fleet it took about 40 ms of the process, by the profiles of seven nodes.

| Share of that, before | | Change |
|---|--:|---|
| Merging small runs | 28% | None. Each run is sought four times, in a cold memtable. |
| Planning those merges | 12% | Sorts in place of maps, and a quicker test (bf600964) |
| Packing, reading back and checking | 12% | Their scratch memory is reused (560b20d6, 09062007). It was a quarter of all allocation. |
| Applying both entries | 12% | With corrections it made an SST of each file, and no longer does (926559be). |

With 50 small batches a second, of a rush hour's kinds, a node took 80, 104 and 103 ms a second before bf600964, 560b20d6 and 926559be, and 82, 85 and 88 after. The machine was crowded, and they were not timed apart.

## On the fleet

Each column is one run on 400 nodes, and the machines differed. Times are the gateways' own, in seconds: the median, and 99%.

| Batches | `7a341146` | `ec10f69d` | Goal |
|---|--:|--:|--:|
| No job | 1.8, 5.6 | **1.2, 2.2** | 1.4, 3 |
| Beside the night | 3.2, 11.3 | 2.5, **10.7** | 99% in 5 |
| Beside corrections | 2.9, 8.3 | 1.4, 3.9 | |
| The rush hour | Failed | **Failed** | All loaded |

With no job a tick took 0.4 s, its median node 30 ms, and one loader kept the table throughout. The second run showed two more faults, whose fixes came after it:

- **One stall marked 17 nodes,** since it held up two overlapping ticks, and a bar of three medians is low beside a night. That used up the 33 marks, so the nodes that stayed late got none.
  A stall now counts once, the bar goes by the 90th percentile, and a change marks four at most (d028e193).
- **To board 256 batches took 6 and 13 s, and to publish 79 took 3.** A node forgets the catalog's keys whenever they reach 1 MiB. The next rehearsal then ended at the table's record, and each member's keys took a call each.
  A transition that misses several is now rehearsed again (760cbfae). With 60 batches and a meta 20 ms away that tick took 7.1 s, and now takes under 1.6. The cause was found by reading, and fits the loader's count of calls.

## Wrong guesses

- The loader's core and the ledger were to be the limit. With no job, boarding took 20 ms, the ledger 130 beside the staging, and publishing 50.
- A tick's time was to follow its rows, so that a slow one should be followed by a smaller. On a fleet that only made a backlog.
- A node that is late twice was to be a slow machine. Beside a night most such nodes were only unlucky.

## What stands in the way

- **The end of a night's reading.** For some 10 s all nodes pull from all others at once. One tick's median node then took 0.45 s, the 90th percentile 1.9 and the slowest 6.6, so there is nobody to pass the work to.
  Every batch that took over 7.5 s waited for that tick. A night's streams do not stay back for a tick, as its computing does.
- **A shard whose replicas are all full.** At rush hour a few nodes took 10 to 27 s for a call, while the median one took under 0.3. A tick needs every shard, so ticks timed out. See [the hot row](a-hot-row.md).
- **A partner of a marked node cannot be marked,** though it now leads half as many shards again.
- **The pace.** Half a second of the median is the wait for a tick. Twice as many ticks would cost every node about 4% more of its core, which statements would feel.
- A tick's outcome still takes a call and a log entry of its own, and could ride with the next one's.
