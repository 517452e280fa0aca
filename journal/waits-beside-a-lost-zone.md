# What a statement waits for beside a lost zone

## Problem

On 96 machines a zone was killed, and then a node and the elected meta restarted. The slowest read took 18 s, the slowest write 26 s, and the logs were lost. The goal is 10 s.

The virtual clock has one meta, and there nothing waited over 4.6 s, on 12 nodes or on 48. It took three real metas to pass 10 s: 18 node processes, a zone that was paused with the first of the metas, and restarts 10 s apart.
A read then waited 10.2 s and a write 15.0 s, since one restart's delay ran into the next.

## What must be waited for

With a zone away, a shard has no majority from the end of a second replica's process until that has opened its store and won or granted a vote. Nothing has a timestamp while a second meta of three is down, and until one of the two has founded the catalog again.
So the least wait is the downtime, plus 0.3 to 1.3 s for a node and 0.5 s for a meta. A store of 20 million rows opened in 0.6 to 0.8 s on one core. Locks of a lost gateway add 3 s for whoever meets them.
A member that loses power before its peers have noted the zone's absence still waits for the zone: see [a-second-fault.md](a-second-fault.md).

## What need not be

Each figure is that step's length in the members' logs, before the change. All but the last row are in `0e926f8c`.

| Wait | Took | Now |
|---|--:|---|
| A starting node asked the first meta of its list, and gave a silent one the time of the largest cluster. | 3.5 s | It begins with one that says that it serves. |
| A restarted replica's survey waited for its absent peer. | 2.4 s | A peer with no lease gets 0.1 s, unless it has been heard lately. A slow one has been by the next round. |
| The survivor had the longer log, so the restarted replica could not stand, and the survivor waited for Raft's timeout. | 1.7 to 1.9 s, also on a fleet | A survey makes a replica that has no leader stand. |
| Each survey of the metas waited for the silent one, and a founding takes three in turn. | 3 s | As for replicas, unless a meta has been given up. |
| Metas that go by their marks waited 5 s for the silent one, and the survivor would count those twice. | 5 to 10 s | 2 s, counted once. |
| A gateway in a zone that was cut off kept its clients for two tries of 30 s. | 60 s, by reading | After 7 s without the metas and without most of its peers, it refuses with 1297. |

No verdict changed. A peer that is not waited for counts as absent, as after a timeout, and needs the same cutoffs, marks or removal.

| The slowest statement, s | Before | After |
|---|--:|--:|
| 18 processes as above, with members down for 1 s; one run each | 15.0 | 2.1 |
| Nine processes, with restarts 2 and 5 s after the zone fell silent. "Before" lacks only the fifth row. | 9.1 | 5.3, 5.3 |
| Virtual clock, a silent zone and a killed node: inserts | 4.6 | 1.9 at most in 60 runs |
| There with a row that is updated 100 times a second, and faults 0.7 to 1.8 s apart; 12 runs | | 6.2 |

A node that misses only the metas keeps waiting, since no other could serve its clients. Its calls to shards are not cut short either: a commit's outcome would be unknown after a cut of 8 s, and not only after one of 30.

## Wrong guesses

- I suspected the announcement of new leaders, admission, the opening of a large store and the returning zone. None showed in a wait of over 5 s.
- The next fleet, with a killed zone and none of these changes, had no statement over 4.3 s. So the 26 s remain unexplained, unless that zone had a meta or was silent.
  Its slowest batch took 17 s. One batch had waited at loaders when its own was killed, became a job, and took 5 s more.

## Goodput under overload

At three times the peak, 62% and 72% of it got through, on three one-core nodes of a crowded machine. One cluster showed where the rest goes.

| | CPU ms a write |
|---|--:|
| At the peak, on a new store | 2.12 |
| At three times the peak | 2.96 |
| At the peak again, afterwards | 2.60 |

So over half of the loss stays when the overload has gone: conflict checks read more levels of a store that has flushed, and the collector scans 4,300 idle sessions, each with 27 KB of the engine's variables. Refusals take about 5%.
Other limits for admission cannot win that back. A killed node of six takes a sixth of the processors, so 80% then needs 96% on the others. Nothing was changed.
