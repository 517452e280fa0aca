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

## Beside 0.8.0

`6e1913a7` and `781203ae` took turns on one fleet with 80 three-core stores, each time as a new cluster, with no profiling and no fault. Each played a busy hour, and then one without batches.
`781203ae` also played the rush hour, after its first busy hour. In all five no request failed, and the sums and CHECK TABLE passed.

| Seconds. In brackets, without batches. | `6e1913a7` | `781203ae` | Goal |
|---|--:|--:|--:|
| Nights alone | 26.7, 25.2, 24.6, 23.3 | 21.8, 19.9, 21.6, 21.2, 22.3, 20.8 | 1.5 limits: 21.9 |
| The night beside traffic | 42.9 (30.7) | 27.8 (25.6) | |
| A hundredth of it, sent again | 33.3 (27.1) | 8.7 (8.8) | 10 |
| The expiry | 12.4 (9.6) | 2.3 (2.1) | 4 |
| The index | 28.2 (26.0) | 26.0 (17.9) | |
| A batch with no job: median, 99% | 1.3, 2.5 | 0.9, 1.7 | 1.4, 3 |
| A batch beside the night | 5.2, 12.1 | 1.8, **5.6** | 99% in 5 |
| The rush hour's 7,144 batches | Not run | All loaded: 2.2, 7.9 | 99% in 10 |

These machines were better than the last two fleets': 0.8.0 met the goal for batches with no job here. So the rush hour, which ran once, may owe as much to them as to `b94d13ab` and `760cbfae`.
The expiry's gain, and a part of the corrections', came before `7a341146`.

**The limit** is the median machine's time just to move a night's bytes: 14.6 s. That makes the median night 1.47 limits. But nine in ten ended between 14.2 and 14.7 s, so they probably waited for a slow one.
By the median machine's busy time, 11.6 s, it is 1.85. This is the quickest night:

| Finished, s from the start | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| Listing and claiming (the coordinator) | | | 2.2 | |
| Reading and encoding | 8.9 | 9.6 | 10.2 | 0.7 |
| Pulling entries | 9.5 | 10.1 | 10.5 | 0.4 |
| Sorting and writing | 17.9 | 18.5 | 19.4 | 1.0 |
| Reading back, copying and checking keys | 18.2 | 18.6 | 19.6 | 0.9 |
| Hashing again and publishing (the coordinator) | | | 19.9 | |

| A worker's mean, until 90% had finished at 18.7 s | s | Share |
|---|--:|--:|
| Computing, with TLS | 4.5 | 24% |
| In its calls to the kernel | 1.4 | 8% |
| In the rest of the machine, mostly the tunnel | 6.3 | 34% |
| Taken by its host | 3.1 | 16% |
| Waiting for the disk | 0.0 | 0% |
| Waiting for its first order, or for files | 2.0 | 11% |
| Waiting for other nodes | 1.2 | 7% |

The last tenth were no slower, but had more work: 1.7 builds as guests against 1.1. The very last checked the keys of 15 shards against 8.

### Statements

| 99% of reads and of inserts, ms. In brackets, without batches. | `6e1913a7` | `781203ae` |
|---|--:|--:|
| No job | 161, 222 (143, 225) | 340, 396 (663, 735) |
| Beside the night | 193, 473 (218, 427) | 753, 1,591 (530, 1,202) |
| Beside the corrections | 92, 228 (114, 238) | 162, 350 (158, 321) |
| Beside the expiry | 176, 291 (115, 261) | 107, 153 (94, 211) |
| Beside the index | 188, 429 (223, 447) | 601, 1,306 (533, 1,071) |

**The slowest 1% are two to four times as slow as in 0.8.0, and I did not find why.** ([It was found later](bugs/a-jobs-last-pulls-swamp-the-statements.md).) The medians are within a third, and equal with no job. Ticks are not the cause, since it stays without batches.
With no job the first half second, in which the clients log in, was the worst in the one run that I looked at, and holds 1.7% of the statements.

Twelve nodes with a full share each did not show it. Over whole runs without batches, 99% of reads took 135 and 237 ms with `6e1913a7`, 127 with `7a341146`, and 212 and 108 with `781203ae`.
So it probably lies with the slowest few of many machines. These are guesses, none tried:

- 0.8.0 [called hundreds of nodes slow](the-slow-fleet.md), and so may have moved leads and work off the right ones too.
- A late leader is now left later (`b94d13ab`).
- The jobs leave less idle time, and send copies in larger pieces (`3924f4ec`).

### On one machine

`bench run --store` served 20 million rows a night with MD5 ETags, to three nodes on 32 cores. The host was busy, and the three alternating runs show no difference.

| | `6e1913a7` | `781203ae` |
|---|---|---|
| The first night, s | 2.97, 2.73, 2.87 | 2.47, 2.98, 2.97 |
| The second | 2.54, 4.03, 2.49 | 2.20, 2.90, 3.06 |
| Its CPU s | 49.6, 40.4, 39.3 | 38.3, 43.9, 43.5 |
| The index, s | 0.98, 1.09, 1.19 | 0.88, 1.74, 1.46 |
| In a season: 10 million rows beside a busy hour | 2.57, 7.64, 3.59 | 3.02, 6.61, 3.48 |
| Their corrections | 1.33, 3.00, 0.97 | 0.91, 1.43, 0.76 |

## What stands in the way

- **The night.** A worker is busy for 15.3 s, of which moving the bytes alone takes 11.6. Idle time and the tail add 4.6, and 2.0 of that is the start and the stores. One build in seven is still [a guest's](fewer-guests.md).
- **Batches beside the night** wait while [all nodes pull from all others](late-leaders.md#what-stands-in-the-way).
- **The rush hour** leaves no slack. Its slowest update took 28 s, and the busy and rush hours together made 33 marks of late leaders, which is as many as may stand at once. It has not run beside a fault.
