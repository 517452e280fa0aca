# A hot row, and the packets of a statement

## The problem

[The rush hour](thirty-nights.md#the-rush-hour-failed) had failed on 400 one-core machines, with four suspects. A run of `7a341146` kept each machine's counters. In its first 30 s, before any job, 58% of the reads and 35% of the batches failed.

| With no job | Busy | Packets a second, in and out |
|---|--:|--:|
| The median node in a busy hour | 28% | 207, 186 |
| At rush hour | 49% | 644, 717 |
| The leader of the hottest row | **100%** | 2,599, 2,224 |
| That of the second | 63% | 1,270, 1,237 |
| The elected meta, of four cores | 56% | 13,591, 12,104 |

So the cluster was half idle. One row gets 1,070 reads a second, and a packet each way costs such a machine about 0.35 ms, mostly outside the process. The lookups were 4% of that core.
The clients' connections filled with reads of that row, and most slow ticks had waited for its leader or for a node that shares its shards.

## Options for the hot row

| Option | Outcome, by arithmetic unless it was built |
|---|---|
| The leader shares one lookup among reads | It saves that 4%, and no packet. |
| Each gateway merges its own reads | Each of 264 has four a second, so there is nothing to merge. |
| All three replicas answer | Each gets 360 calls a second, or a third of its core, and the followers must still ask the leader. |
| Gateways keep the row until the meta reports a change | The row is updated three times a second, and each tick may change it too. Most reads would miss. |
| **A few relays gather the reads** | Chosen (`f6c4cf64`). With n relays that each gather n reads for a call, the leader and each relay get an nth of the calls. |

A relay keeps no value, and each read travels with its own snapshot. So nothing about staleness had to be argued anew, except that one call carries the latest of its readers' news of leaders.
A reader whose relay fails or is silent asks the shard itself. One whose relay is only waiting stays: if all left after a timeout, a leader that had once fallen behind would never recover.

The price is a wait of up to 0.1 s. So a leader asks for relays only while its processors are idle for under a tenth of the time, at first a quarter, and drops them one by one once they are idle for half. A write's read never takes one.

| 40 processes, 8,000 reads a second. The hot row's leader shares a core with a busy loop. One run each. | `6e1913a7` | `f6c4cf64` |
|---|--:|--:|
| That leader's writing system calls a second, beyond the median node's | 1,172 | 354 |
| 99% of reads, ms | 29 | 97 |

That machine had no tunnel, so its leader was full and still quick, and the relays only cost time. A relay therefore now rests for at most 16 times as long as its last call took (`36c31bf7`).
Sixteen nodes on the same busy cores still paid 3.5% more for each read. So a leader asks for no relays if most nodes share its processors.

## Packets

On 30 processes at the rush hour's rates for each node, 375 writes and 750 reads a second made 25,400 TCP segments. A fifth were bare acknowledgements, a quarter Raft's, and most others calls to the metas and to leaders.

| Change | Its own gain | Its cost |
|---|---|---|
| A quiet connection acknowledges a request with its reply (`9333b0d8`) | 40 processes whose pairs talk as seldom as those of 400: 5,690 segments a second to 5,480 | A system call a second for each connection in use |
| A busy link's heartbeats go with its other messages (`e93589d7`) | 25,370 to 24,360. Raft's fell from 5,630 to 4,960. | They are up to 33 ms later. |
| A crowded follower gets its entries together (`4479ce1d`) | On the virtual clock, its packets fell from 68 a second to 32, and its syncs from 52 to 22. | If the other follower stalls, a write waits up to 67 ms longer. |

The first two are means of three stretches of 5 s, in one run of each build.

| Weighed, and not built | Why not |
|---|---|
| Entries go to one follower first, in every shard | It would save 15% of the packets, or 4% of a core. But a write would no longer go by the quicker of two machines that each stand still for a part of every 100 ms. |
| A full node sends to each partner only every 20 ms | 18% of the packets, for about 35 ms more in each write beside any night |
| A commit tells one meta, which tells another | 3% of a gateway's packets, and one more hop in each write |
| Relays for a correction's lookups | Its gateway would make 20 calls and not 330, but all nodes together more, and it would still wait for the slowest. |

## The next fleet: a node that falls behind stays there

`ec10f69d` had all of the above. With no job, 366 of 300,000 reads failed where 173,491 had, and 99% took under 3.6 s. The hottest row's leader had 1,000 packets a second and two fifths of its time to spare.
**But the rush hour failed again.** From the night on a fifth of the reads timed out, and most batches failed. After the night the median node was half idle, while four to ten stayed full, with 2,000 to 2,800 packets a second.

Their profiles suggest slower machines with rows of about 100 reads a second, too few for relays. Two also led for a crowded partner. Once their answers took over 250 ms, the means of getting round a dead node fed on them:

| What grew | Change, all in `b94d13ab` | Its own gain |
|---|---|---|
| Each caller pinged the node twice, and asked both followers who leads. Answering pings was 5% of one such process. | The two pings are one. A call on 400 nodes may take 0.6 s before any, or twice as long as the node's last answer did, up to 3.25 s. | On 64 virtual nodes, a leader that answers 0.4 s late got 706 packets for a prompt one's 271. Now it gets 372 for 274. |
| Each reader behind a lock asked the primary, four or more times a second. | A node's readers share one question, and its answer for 0.1 s. Writers still ask for themselves, since an old answer could cost them a 1213. | 100 readers made 1,097 calls in 2 s, and now under 100. |
| Each slow commit told its primary twice a second that it lives. | Once a second, on 200 nodes or more | Not measured |
| A relay's readers left it after 5 s, for the leader. | They stay for 15 s, unless the relay hears no replica. | Not measured |
| A full node's rows of 30 to 150 reads a second | They get one relay, which gathers five reads. | A fifth of the calls, by arithmetic |

The price is that a frozen leader of 400 nodes is left 0.4 s later, or up to 6 s later by a caller to which it had just been slow. Its followers notice it as before while the shard is awake.

## Wrong guesses

- **That one relay alone gains nothing.** It moves the calls from a full machine to one that is not.
- **That the hot row was the only cause.** It hid the loop above, which any slow machine can start.
- **The elected meta** was not full, and a batch costs it about nine calls, which is 3% of what the statements do.
- **A batch's own work on its gateway** is 4.5 ms for 2,200 rows, and 4% of all that the nodes do for batches.
- **A statement's code.** The process is 22% of a fleet's core at rush hour. Its profile is flat: the gateway 15%, applying the log 12%, the scheduler 12% and syncs 11%.

## What stands in the way

- **A night leaves no slack.** Statements and batches alone keep the median machine 54% busy. Beside the night it is 85%, and 46 are full. Some lose half of their core to their host, and statements alone fill those.
- **One slow shard stops every client.** The benchmark has eight connections to each gateway for its reads. A node that takes 25 s over its 60 reads a second holds 1,500 of those 2,112.
- **A row takes one update for each commit's length.** The hottest gets three a second, so a commit of over 0.3 s makes a queue that only grows.
- **A leader with entries still to apply asks a majority for each read,** and a slow one always has some. It could wait for those entries instead. Not built.

## Have statements become slower since 0.8.0?

No. One client sent statements in turn to 16 nodes with three metas, on an idle machine. Each cell has three alternating runs of the median, in ms, and checks the count of rows.

| | `6e1913a7` | `c7e80244` |
|---|---|---|
| A read by key | 1.33, 1.18, 1.30 | 1.58, 1.25, 1.30 |
| An INSERT with a unique key | 5.40, 4.56, 4.88 | 5.18, 4.64, 5.16 |
| An UPDATE by key | 6.39, 5.43, 5.79 | 6.24, 5.20, 5.64 |
| A DELETE by key | 6.69, 6.12, 6.70 | 6.84, 5.79, 6.07 |
| A DELETE of three rows by a range | 10.33, 9.33, 10.37 | 9.81, 8.96, 9.20 |

A read's CPU was 1.82, 1.63 and 1.77 ms against 2.32, 1.75 and 1.84, which may be a rise of 4%. Profiles show no one cause. Builds that counted each call found the same numbers of every kind.

- [Only a removal's job asks the gateways](removals-ask-the-gateways.md), and through relays. A DELETE that runs as a transaction asks none. One with a range reads from every node, as any range does.
- The catalog's part of a batch on its loader had risen from 0.24 ms to 0.56. Two fifths of that decoded the table, three times at each look. It is now decoded once (`c7e80244`). The accounts were 2%.
