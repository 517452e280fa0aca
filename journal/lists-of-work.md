# Lists of work, and a night's idle ends

## Problem

Each node now logs a timeline of a large job (c056199a). On 96 one-core machines with a floor of 15.8 s, that commit took 24.6 s for a night of 19,200 files, 34.8 s for another, and 28.1 s for one of 80,000.

| Seen | s |
|---|--:|
| A worker was busy, of which its process had 8.7 to 10.1 | 21 to 24 |
| Most machines idled at the start | 0.5 to 1.5 |
| Between the last task of the median node and the first build | 0.7 to 1.3 |
| Between the last build of the median node and the last of all | 2.0 to 4.0 |
| The last hashing of the staged files, with all else idle | 0.6, 3.2, 6.3 |
| Entering 80,000 files in the ledger, which outlasted the builds | 13.5 |

Two machines built at a ninth of the usual speed. They were only two or three times slower, but the copies of their 24 replicas took nearly all that they had.
Each held one shard for 13 s, since a unit ran again only on a node with nothing else to do. They also led shards, so the last hashing waited until they had their files.
The coordinator was busy for 55% of the time, at about 0.6 ms a message. Its calls grew with tasks and shards, and a quarter of them only asked for progress.

## What was built

- **Lists.** A node gets two thirds of its expected share in one call, runs it in turn, and streams the outcomes back. News waits up to 2.5 ms for each node of the cluster, unless the node runs short. Building and staging a shard became one item.
- **Overtaking.** A unit that is 2.5 times as late as usual, and older than the time that the fleet still needs, runs again on a quick node before that node's own.
- **The last hashing** goes to the replica that checked the keys. Once half of the nodes have answered, the others get as long again before a second replica is asked.
- **Helpers for the ledger.** Up to 20 quick nodes each write the marks of 4,096 files, and return those that they met. The coordinator judges them as before.
- **A last round of pulls** begins when a node has run out of tasks, and each source answers when it has too. Earlier rounds are two thirds larger.

## The model

`BenchmarkModelledNight` now charges the coordinator 0.6 ms a message in both phases, and a builder with no replica its third copy. *Laggards* are 4% of the machines, at a third to a half of the usual speed.
The figures are seconds lost against a fleet that never idles and moves no shard, as means of eight seeds. Each node has 200 files and eight shards.

| Nodes | Phase | One by one | And overtaking | Lists | And overtaking | Messages without and with lists |
|---|---|--:|--:|--:|--:|---|
| 96, with laggards | Tasks | 1.15 | 1.15 | 0.83 | 0.83 | 5,000, 2,800 |
| | Builds | 5.04 | 4.59 | 5.24 | 4.47 | 2,300, 1,900 |
| 399 | Tasks | 2.75 | 2.76 | 1.91 | 1.91 | 13,000, 9,500 |
| | Builds | 2.83 | 2.69 | 2.64 | 2.63 | 9,600, 6,900 |
| 399, with laggards | Builds | 6.87 | 6.40 | 7.32 | 6.18 | 9,700, 7,000 |
| 999, with laggards | Tasks | 7.0 | 7.0 | 8.8 | 8.8 | 14,400, 14,900 |
| | Builds | 20.3 | 26.8 | 10.0 | 12.1 | 29,000, 18,000 |

So **one core still cannot coordinate 1,000 nodes** at that price of a message. There it lists 200,000 files for six seconds, and tasks are so large that a list has only one. Its own delay then makes healthy units look late.
The next step would be a tree, in which one node of each twenty passes lists on and gathers reports.

The constants were chosen on some of those seeds. Dealing 85% ahead saved a tenth of the messages, but lost 0.1 s where machines differ. A node that falls behind must give tasks back at once: with a margin of one task, lapses cost 1.7 s and not 0.85.
Repeating a build at 1.5 or 2 times the usual time, overtaking at 1.8, and helping after one build all lost, since their copies land on the machines that are behind.

## On 96 machines

Another fleet had a floor of 11.8 s. Each row is a new cluster, in this order, with nights of 360 million rows in 80,000 files. Sums were right. The first cluster met cold machines, and later clusters have tended to be faster.

| | Nights, s | Ledger, s | Last hashing, s | The coordinator's calls |
|---|---|--:|--:|--:|
| All but the last round (cf652c79) | 25.5, 23.6, 24.3 | | | |
| All (0d42f9e1) | 22.7, 21.0, 21.5 | 4.5 to 6.0 | 0.2 to 0.5 | 3,600 |
| Before (c056199a) | 22.9, 22.1, 22.8 | 11.8 in the second | 0.6 | 10,300 |

That gains about 1 s, and leaves **1.8 floors** against a goal of 1.25. This fleet had no machine as slow as the first one's. The gain is the ledger's and the hashing's: the builds took no less, and the tasks 0.5 s more.
A worker was busy for 17 s, which alone is 1.45 floors. It idled for 1.6 s at the start, 0.7 s while its store set the pace, 0.3 s before the builds and 1.3 s at the end.

The start had become worse. To save messages, a page's tasks went to few nodes, several each. But a round trip takes long while 64 goroutines decode pages, so the others starved.
Tasks are now dealt evenly, and pages are decoded in turn. Keeping twice as many tasks ready lost 0.4 s in the model of 399, since no short ones were then left for the end.

A third fleet ran that, among other changes (054fe97f), with fewer files: nights took 18.3 and 17.7 s. Machines still idled for a third of the first two seconds, though the coordinator did too.
They had their tasks and waited for the stores, and the first round of pulls was not yet due. So a machine that is a quarter idle now begins a round at a third of the size. **That has not been timed.**

## Wrong guesses

- **That partitioning by node would save much.** A partitioner takes 117 ns a row for 48 shards, 120 for 3,200 and 131 for 8,000. A shard from 1,200 writers builds in 300 ns a row, against 270 from one. A codebook is 700 bytes. So segments stay as they were.
- **That lists would cut the messages by ten.** A node has only about 16 tasks and 8 builds. It must still speak about once a second or be pinged, and its last units must go out singly.

## Not built

- **A stream that stays open between each pair.** It would save a pull's request, or one packet in six. But a peer that is waited for is pinged each second, which on 400 nodes is more messages than all pulls. [Pushing](exchange-designs.md) has also been tried.
- **One stream and one sync for a replica.** A night is 48 incoming files for each node, of 1 to 14 MB. Waiting for their copies took 0.02 to 0.04 s of a node's night, and syncs do not show in its profile.
- **Dealing shards by speed.** A fifth of the shards move, which costs each node about 70 MB each way, or 1 s. But a machine's tasks in the first 3.5 s foretold its speed at building by a correlation of only 0.45 to 0.6.
- **Writing the builder's copy past the cache.** That write takes 0.33 s of a node's night, but the check of keys and the last hashing would then read from the disk.

## Two shards a node, or eight

On the same 96 machines, nights took 28.1 and 28.9 s with two, and 24.6 s with eight, for the same processor time. With two, machines began to idle 6 s before the end. So eight stay.
The unit of work was not separated from that of replication. Parts of a shard that are cut by hash are overlapping runs, which every read pays for, and cutting by key needs a sample before the first task.
