# Speed at full size

## The questions, written down first

1. Before the changes, at `7a341146`: what did the last fixes cost on 400 machines? What fills them at rush hour, where the last run left no profile? What do a tick, the corrections and the expiry wait for?
   Three nodes rehearse the scripts. The costs in question grow with the fleet, and 96 machines hid them before, so the answer takes 400.
2. After the changes: what does each kind of job gain there, and what is then the largest cost?
3. On the final code: how does it compare with `6e1913a7` on the same machines, in turn?

Each fleet had 400 one-core nodes in three zones with 3,200 shards, three four-core metas, and an eight-core client that played `bench season`. A night is 1.5 billion rows in 80,000 files.
The machines' network is a tunnel on their only core, and their hosts take some of it. Fleets differ, so only the last section compares versions. The stores' ETags are no MD5 sums.

## Before the changes

`7a341146`, with 90 two-core stores, while every node was being profiled. Nights alone took 35.2, 28.9, 34.2 and 33.8 s. The last two redid a node's work with no fault, which cost each 4.5 s.
The run of the limit was spoilt by a few machines that began late. The others were busy for about 13.5 s, which makes the best night 2.1 limits. This is that night:

| Finished, s from the start | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| Listing and claiming (the coordinator) | | | 3.4 | |
| Reading and encoding | 11.5 | 12.3 | 13.6 | 1.3 |
| Pulling entries | 12.6 | 13.3 | 15.3 | 2.0 |
| Sorting and writing | 25.7 | 26.6 | 27.4 | 0.8 |
| Reading back, copying and checking keys | 26.0 | 26.9 | 27.6 | 0.8 |
| Hashing again and publishing (the coordinator) | | | 28.7 | |

Until 90% had finished, a worker computed for 6.8 s, was in its calls to the kernel for 3.0 and in the tunnel for 8.8, and lost 4.6 to its host. It waited 0.7 s for its first order, 1.6 for files, 1.5 for others and none for the disk.
The last tenth had built half a shard more as guests. So the machines were busy, and [packets](the-price-of-a-packet.md) and [fresh pages](fresh-pages.md) came first.

In the busy hour, batches took 1.8 s with no job (99%: 5.6), and 3.2 s beside the night (11.3). The corrections took 24.9 s and the expiry 3.8, so I left the expiry alone.

**The rush hour failed on one row.** With no job running, 58% of reads and 35% of batches failed while the median node was 51% busy. The hottest row's node was full at 2,660 packets a second.

## Settings that gave nothing

Twelve such nodes, each with a full share, loaded three nights in a new cluster for each row. Their limit was 10.5 s, and equal runs drifted by a second in ten minutes.

| | Nights, s |
|---|---|
| `7a341146` | 15.8, 15.4, 16.3; later 15.9, 15.4, 16.0 |
| With Reno in place of BBR, in case its pacing timers were dear in a virtual machine | 15.4, 15.6, 16.0 |
| `04933c38` | 16.7, 16.1, 16.5 |
| With two of Go's threads in place of 16, in case they spoil each other's caches | 15.4, 16.4, 17.3 |

So twelve nodes are at 1.5 limits already. The rest at full size is what grows with the fleet: a third more packets, the listing, and the tail behind the slowest of 400.

## Halfway

`ec10f69d`, with 80 three-core stores, again while profiled. Nights alone took 28.7, 24.1, 25.4 and 24.2 s. A worker of the last computed for 5.8 s, was in the kernel for 1.7 and in the tunnel for 6.9, lost 3.9 and waited 3.1.
90% had finished at 21.4 s. The last, at 23.6, had lost half its core to the host and needed 6.3 s for one build.

In the busy hour, batches took 1.3 s with no job (99%: 3.8) and 2.4 s beside the night (10.7). The corrections took 12.1 s and the expiry 3.5.

At rush hour [the hot row](a-hot-row.md) was served until the night began, and the night took 48 s for 103. Then one group of three nodes filled up and stayed full, ticks timed out on it, and 83% of the batches failed.
The corrections waited for that group until I stopped the traffic.
