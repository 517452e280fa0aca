# Fewer guests, and the last tasks

## Problem

On one fleet of 400 machines, 22% to 30% of a night's builds ran away from their owners, and a node sent 589 MB where the floor sends 506. The aim was to bring guests near zero without a longer tail.

A second fleet ran `7a341146`, and its timelines gave these figures for a night of 28.7 s.

| | |
|---|--:|
| Builds by guests | 430 of 3,212 |
| A node sent | 550 MB |
| An owner's build, and a guest's | 1.48 and 1.98 s |
| Standard deviation of the logarithm of a build's time: between nodes, and within one | 0.22, 0.18 |
| Guests' builds among the last twelve | 12 |

Guests are the quicker machines, so a guest's build took about 1.6 times as long as its own. The scheduler reckoned with 1.3, and with no more for a *stranger*, which has no replica and must send a third copy.
It also judged a node mostly by its last build, though builds differ nearly as much on one node as between two.

| A mean machine idled | s |
|---|--:|
| In the first second, for its first tasks | 0.85 |
| From 1 to 12 s, for the stores | 1.55 |
| Between the tasks and the builds | 0.5 |
| For the last builds | 1.4 |
| During the last hashing | 1.0 |

## The model

`BenchmarkModelledNight` now charges an owner for sending its entries to a guest, and a replica for checking a stranger's keys. Speeds sway from second to second.
`measuredFleet` has speeds that differ by 1.5 times and sway by 15%. With the old scheduler it gives 13.8% guests, and builds of 1.53 and 2.02 s, which is close to the fleet.

Each cell has the seconds that the builds lose against a fleet that never idles and moves no shard, then guests and strangers. They are means of 16 seeds, on which the constants were chosen. Each row adds to the one above.

| | As measured | Speeds differ by two times, and sway by 20% | As the first, swaying by 20%, with lapses and laggards |
|---|--:|--:|--:|
| Before | 3.22; 442, 209 | 3.96; 727, 330 | 3.54; 545, 247 |
| A node's earlier builds weigh 0.6 in its pace, not 0.3 | 3.14; 417, 196 | 3.80; 686, 305 | 3.49; 497, 227 |
| A replica helps early if the owner would end after the fleet at all | 3.24; 424, 137 | 4.00; 703, 251 | 3.45; 507, 166 |
| A stranger's build counts 0.6 more | 2.81; 413, 123 | 3.64; 697, 242 | 3.26; 499, 154 |
| A guest's counts 1.6, not 1.3 (a7d18823) | 2.74; 349, 103 | 3.52; 634, 224 | 3.15; 433, 137 |
| No strangers, unless the owner is out of service | 3.50; 289, 8 | 8.45; 498, 27 | 9.24; 360, 23 |

On ten other seeds the first column went from 3.29 to 2.67 s, and from 209 strangers to 103.

**That had a cost.** Where speeds differ by two times and never sway, the builds lost 0.3 to 0.7 s more than before. Three slow replicas then kept a shard too long, and others' copies swamped it.
It failed `TestMachinesThatDifferByTwoTimesEndNearlyTogether`, with 2.93 s against a limit of 2.5. I took that test's model for wrong, since its guests are too cheap, and changed it.

[The next fleet](#on-400-machines) showed no gain and a longer tail. So the test is back as it was, and **only two of the four changes stay.** These are means of the tests' ten seeds, on which this choice was made.

| | That test's model | As measured | Two times, swaying by 25% |
|---|--:|--:|--:|
| The old constants | 2.36; 531, 237 | 3.28; 443, 205 | 4.40; 772, 327 |
| Only a stranger's build counts 2.2 | 2.35; 516, 219 | 3.08; 435, 190 | 4.22; 767, 319 |
| Only earlier builds weigh 0.6 | 2.47; 513, 222 | 3.13; 412, 186 | 4.56; 716, 301 |
| **Both** | 2.45; 499, 205 | 2.89; 397, 162 | 4.28; 706, 287 |

## Guests cannot go to zero

- **Reading less does not help a slow node to build.** No build can begin before the last task has ended, so what a node saves before that is only idle time.
- **Replicas form fixed groups of three,** and among 133 groups some have three slow machines. The last row above shows what it costs to leave them alone.
- **Owners cannot be chosen by speed.** A node's build time correlated by 0.19 with its count of tasks, by 0.22 with what its host took in the first 5 s, and by 0.57 with its builds of the night before.
  Even a perfect choice would save only the second shuffle, which is about 0.3 s.

## What lost

- **A plan of all moves at once** (7d8c63cf, reverted in 254c4182). The latest node gave its last shard to a replica, or else to the earliest node, until none was late. It lost 2.94 s against a7d18823's 2.66, with 206 strangers against 103, and twice the model's processor time. It was not tuned.
- **Charging a node for the copies that it has yet to take** gained up to 0.4 s with steady speeds, and nothing steady with swaying ones.
- **Dealing 45% ahead** lost 0.2 s, for a third more messages. 80% gained 0.2 s in one column and lost as much in another.
- **Never asking the sources near the end** gained nothing. Never asking them at all lost 0.6 to 2 s.

## The last tasks

In two of five nights the fleet stood still for 2 to 3 s before its builds. Each time one task's second attempt was as slow as its first: 9 and 5 s in one night, and 8 and 5 in the other.
A third then took 0.5 s. But it began only after 2.5 times the usual time, which is that of three tasks on a busy core.

Once there is at most one task left for eight nodes, each gets another attempt after half the usual time, up to three (53c8e0cd). In the model one attempt in 50 now has a fifth of its speed.

| One task left for so many nodes | Never | 16 | **8** | 4 | 2 |
|---|--:|--:|--:|--:|--:|
| The tasks lose, s | 3.00 | 2.70 | 2.61 | 2.59 | 2.49 |

The model leaves out that nodes without tasks are still pulling their entries. On the fleet that ended when about 50 tasks were left, so eight was chosen.

A second attempt also goes to a replica before a stranger, and never to a node whose own units are late (a7d18823). That matters for small corrections, whose slow nodes hold eight units each.

## On 400 machines

A third fleet ran all four changes and those for the last tasks, among many others (`ec10f69d`), so its times say nothing of any one. Its machines were more uneven: 0.27 to 0.31 between nodes, and 0.21 to 0.24 within one.

| | Before: four nights | After: four nights |
|---|---|---|
| Nights, s | 35.2, 28.9, 34.2, 33.8 | 28.7, 24.1, 25.4, 24.2 |
| Guests' builds, and MB that a node sent, in the second | 430, 550 | 480, 550 |
| From 50 tasks left to the end of all, s | 2.9, 0.9, 1.3, 1.0 | 0.4, 0.3, 0.7, 0.4 |
| The last hashing, s | 0.6, 1.0, 0.7, 0.4 | 0.4, 0.3, 0.3, 0.4 |
| From 50 builds left to the end of all, s | 2.1, 1.0, 1.0, 0.9 | 3.3, 2.3, 1.4, 2.6 |

**So no fewer guests were shown, and the builds' tail was longer.** The model gives about 700 guests for speeds that uneven, but no older commit ran there, so the gain is the model's alone.
The last hashing now asks a second replica once nine in ten have answered and a fifth of that time has passed again (6eaaa52c).

The last builds were those of machines at a quarter of the usual speed, and of their fellow replicas. Such a machine is the first to be idle, and it was then given the second attempts: one needed 6.9 s for its only build, and then 4.6 for another's.
Preferring replicas had made that likelier. A node that is 1.3 times as slow as usual now leaves a second attempt to quicker ones. The model shows no gain or loss from such a rule.

Repeating the last builds sooner, as is done for tasks, lost 0.3 to 1 s in the model with uneven speeds, and up to 2.5 s with laggards. Each attempt sends copies to the very machines that are behind.

## What stands in the way

- **The stores set the pace of the first five seconds.** A node got 55 to 62 MB/s then, and idled for a quarter of the time. From then on it also shuffled, got 36 to 42 MB/s, and idled for 6%.
  An earlier round of pulls could move about 0.3 s of work into that gap, but its 400 calls cost 0.4 s. It was not built.
- **The first order** reaches the mean node after 0.7 s: 0.3 for the listing's first page, and the rest for one core's 400 calls.
- **A build is 1.5 s long,** and the mean machine idles for about one at the end. [Sixteen shards a node](idle-ends-of-a-night.md#on-24-machines) gained nothing.
- **The machines are busy for 23 of those 28.7 s,** which alone is 1.5 to 2 floors. No schedule changes that.
