# Why statements were slow on the second fleet of 400

## The problem

[On the same 400 machines](where-the-time-goes.md#the-busy-hour), the median read took 121 ms at `fc5a61a0` and 14 at `466d64c3`, and the slowest statement 60 s against 6.4. One night took 65 s in place of 30.
On 96 machines [the rush hour's run](relays.md) did not end. Each was one run, with no profile of the elected meta.

## The code did not add to the meta's work

Both commits played a season on 100 node processes, with 400 reads, 400 writes and five batches a second. A build of each counted the calls that the elected meta served, over 20 s with no job. One run each, on eight crowded cores.

| A second | `466d64c3` | `fc5a61a0` |
|---|--:|--:|
| CPU, s | 0.230 | 0.230 |
| Timestamps | 1,059 | 1,028 |
| Commits told | 431 | 434 |
| Polls | 128 | 127 |
| Reads of the catalog, and openings of transitions | 28 | 63 |
| Plain writes, such as the nodes' records of their logs | 20 | 20 |
| All calls | 1,706 | 1,712 |

A routed batch costs it seven calls more, which is 0.5% of a busy hour's. That run's reads were slower with the later commit too, 46 ms against 29, but beside the jobs they were not, and the machine's load was not steady.

A node has one call for timestamps under way. So if the meta's machine passes C calls a second, and is asked for more, each takes N/C: about 70 ms for 400 nodes and 6,000 calls. A little less C is then enough to go from 14 ms to 120.
That fits the logs, in which another meta was quick with the same code and traffic. **It is not proven.** Two things made the meta busier just when it was slow, and both commits have them:

| Change | What it gains by itself |
|---|---|
| A commit is told to the metas that are not elected. It told the two quickest, and the third after 20 ms. That is now 60 ms on 400 nodes (`6fa50134`). | Of 400 writes a second on six nodes, the elected meta heard 51 and not 228. All its calls fell by 17%, and its CPU from 0.27 to 0.26. The others hear 400 in place of 310. |
| From 50 nodes on, the meta holds the nodes' records of their logs until a beat, of 1 s at most (`d7c5ae66`). Each was a revision, and a commit at a new revision takes its own notes until it hears of another's. | Below. |

| An INSERT on 100 virtual nodes, with 200 a second: all messages, and those to the meta | Before | With the beat |
|---|--:|--:|
| The meta is 4 ms away, there and back | 41.4, 3.63 | 40.5, 3.49 |
| 50 ms away | 50.2, 4.37 | 44.7, 3.58 |
| The same, with nodes that started together | 44.0, 3.49 | 43.8, 3.46 |

The first two rows had the nodes' records evenly staggered. The last was my first try, and nearly made me drop the change: nodes that start together record together anyway. So a benchmark's fleet will gain little, and one that has had restarts more.

| Weighed, and not built | Why not |
|---|---|
| The other metas gather requests for timestamps | They already carry a call for each commit. By arithmetic the wait falls by a quarter at rush hour, for one more hop at all other times. |
| Nodes gather them | Their one core is full beside a night, and every statement would wait for it. |
| A node rests between its calls | A full meta's wait would fall by a third at best, and a small cluster would lose throughput. |

## Hundreds of nodes were called slow

The elected meta logged about 300 verdicts of slowness in the one run and 1,600 in the control, in waves of up to 196 nodes, also with no large job. [A lag](slow-nodes.md) is the time from an answer to the next poll.
But a node rests after each change of the map, for 1 ms a node. On 400 that passes the 300 ms at which many can be slow at once. After a few changes all had that lag. As they outlived it, the half that was last to do so stood out, and their verdicts changed the map again.
On 96 nodes a rest is too short to count, so no smaller fleet could show it.

A poll now says how long its node has rested (`ea51c024`). With 400 catalog clients, a job and eight changes of the map, 35 s brought **439 verdicts before and none after**.

A slow node gives up its leads, its ticks and its relaying, and builders give up its output. Both workers whose tasks ran again in the night of 65 s were part of such a wave.

That night's coordinator was slow by itself, for 11 s, and lost the job after 3, when most of the builds had ended. Its successor needed 4 s to find the work and 10 to enter the files again.
So from 300 nodes on, a slow coordinator now keeps its job for 12 s, which is about what leaving it costs (`a12ee2ba`). That is reasoned and not measured. One that stays slow costs 9 s more than before.

## The node that was left over

Balancing gave the 400th node a replica or two from each of 15 groups. A tick's shards share packets and writes only where they share partners, so it had the most work, and happened to be among the slowest machines.

| Option | Outcome |
|---|---|
| It shares one node's replicas, half each | Balancing would undo that, and would need a tolerance that changes what every existing map does. |
| Each node of its zone moves along by a little | Every node there is in two groups, which doubles the pairs that share a shard. |
| It takes its whole share from one donor, which makes most of that up from a second, and so on | Chosen (`53c64677`). The chain ends when the donors' surplus is used up. |

| The most partners of any node | Before | After |
|---|--:|--:|
| 100, 400 or 1,000 nodes in three zones | 30 | 4 |
| 401 in three zones | 24 | 4 |
| 400 in four zones | 16 | 8 |
| 400 with no zones, four to a machine | 22 | 8 |

With three zones the count of groups and the balance are as before. A chain would copy several times the data, so it is only for shards that have none yet. `Plan` is unchanged, and so is every existing map. A node that is added to a full cluster still gets many partners.

The test of a zone that returns during its rebuild then copied 28 replicas, where it allows 23. That was its seed: seven orders of return give 16 to 196 with the old map and 28 to 166 with the new. It keeps its limit, and builds the old map.

## The run that did not end

About half of 9,000 batches had been refused, and a partner tries for two minutes. The benchmark then sent each that had failed again, one at a time and in silence, and each waits for a tick. For thousands that is most of an hour.
It now sends 100 at once, and says so (`378498e3`). The logs of that run end earlier, so this is by reading. An overload on 18 processes left only 46 such batches.

## What is left

- **A machine that cannot keep up.** The 400th had no idle time, and lost 30% to the hypervisor. Its replicas were still catching up throughout the 45 s without the zone, so their shards had no majority. Fewer partners lighten its work, but any replica that is far behind does the same.
- **A hot row.** The benchmark sends 11% of its reads to one row, which at rush hour is 1,070 a second for one core. Followers could share them, but each would ask the leader about 60 times a second, which saves it only a third. Not built.
- Every statement still calls the elected meta once, and a write twice.
