# Recovering from a backlog of batches

## The problem

In 0.8.0 a full tick [outlasted its limit](bugs/full-ticks-fail-for-minutes-on-slow-loaders.md) and came back at the same size, and each timeout [made jobs](bugs/late-batches-become-jobs-and-stay-stuck.md), which cost most.
[Relays](relays.md) had since taken the routing off the loader, and doubled the limit. The testers' cases then passed, but only just, and for the old reasons. Each figure is one run on six pinned cores.

| 60 batches at once, with the first three loaders at 4% of a core | Median batch, s | Longest, s | Failed ticks |
|---|--:|--:|--:|
| Relays alone | 75 | 90 | 27 |
| With the cut, fetched entries, and races timed by the loader | 14 | 20 | 0 |
| With races timed by each racer | 2.7 | 8 | 0 |
| The same with wildcards, so that all are jobs | 4.0 | 11 | 0 |

| Three one-core nodes at four times their peak | Loaded a second | Median batch, s |
|---|--:|--:|
| Relays alone | 9 to 37, falling | Rises to 24 |
| Now | 18 to 31 | 4 to 6 |

The changes of the second row went in together, so I cannot say what each gave.

## Decisions

**The cut goes by whole ticks.** The loader no longer assembles rows, so it cannot stop after some seconds and stage what it has. It sizes the next tick by the last.
A fixed aim would be wrong on a fleet, where a tick of one batch can take 5 s: each would shrink to nothing, and pay that cost more often. So the aim is at least twice the time of a light tick.
Nothing in it depends on how a tick is staged.

**A loader races others.** These were not built:

| Option | Why not |
|---|---|
| Gateways leave a loader whose ticks are slow | When all nodes are overloaded they would wander, and several loaders would tick at once. That is how the first fleet with relays collapsed. |
| The loader subtracts its slowest node's time from the tick's | The rest includes the metas, the ledger and the network. |
| Rely on the metas' verdict on slow nodes | A node with a small quota answers in time, and was never called slow. |

Only the loader decides, and it names one successor. Gateways follow that, and remember it for five minutes.

**A late batch is refused, and never a job.** A slow source is the exception: it is the batch's own, only a job can be seen and cancelled, and a refusal would come back each time.
A job no longer stages alone after three loaders. So a fault that fails every tick, but no job, now stops batches until it ends.

**Turns to stage alone need no record.** A job counts the earlier batches that share its table, in its node's copy of the queue. That may lag, so the bound is not exact.
Seats of their own would be exact, but most jobs learn that they must go alone only after their claim. More are let in after 5 s in which none has ended, so no circle of waits can last.

**Jobs keep their claims while they wait for a tick.** To give one up for a migration costs a call to every shard and a second reading, which is more than to load it. They board first instead.
So a step of a build waits for the batches that have seats, and for those that pass it meanwhile. That is a tick or two of small batches, and more of the largest.

## Wrong guesses

- The slow loaders' ticks were to time out. None did: a burst's 150 MB of entries kept a loader silent, and each gateway that left it aborted all its ticks.
- A loader was to time the racers, so as to see slow links too. It timed them through its own pauses, and needed three races to lose.
- Only tables with long columns were to need lookups in pieces. A hidden column counted as one, so every correction took three rounds.

## What is left

- The peak of a few seconds is not a rate that three such nodes can keep. Compactions and merges then take half of their cores, and 25 batches a second are left. After two nodes had paused for 25 s, at 20 a second, the backlog took 65 s to clear.
- A gateway that loses its loader still aborts all of that one's ticks. It then avoids the loader for as long as that stays silent.
- No fleet has run any of this.

Two tests of batches that are jobs had failed in CI now and then, and no log was kept. They passed 40 times each on these changes, on a machine with a load of 50 to 90.
One of them waits for a tick after a node's death, and a job could then stage alone once three loaders had failed it. That way is gone, but I never saw it taken.
