# The idle ends of a night

## Problem

A night on 399 one-core machines was idle for a third of its 26 s, most of that in the last seven seconds. The guess was that the units of work are too coarse: a task cannot give up its unread files, and a shard's build cannot be shared.

The figures come from a model and from six real nodes on one busy machine, except in [the last section](#on-24-machines).

## The model

`BenchmarkModelledNight` in `internal/bulk/schedule` drives the real scheduler and the real cutting of files, in virtual time. Its 399 machines and their stores differ by up to two times, and a shard's copies cost their holders time. With *lapses*, 3% of them also run at a quarter of their speed for five seconds. It leaves out the listing, the network, the coordinator's core and requests that are sent ahead.

The figures are the seconds that a phase takes beyond what it would with no machine idle and no shard moved. Each is the mean of 20 seeds, other than those on which the constants were chosen. Before any change:

| Shards a node | 2 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|
| Build | 7.06 | 2.60 | 1.80 | 1.42 |
| With lapses | 7.56 | 3.67 | 3.08 | 2.83 |

Fleets have shown a tail of 7 s with two shards a node, and 3 to 4 s with eight. So **most of those seven seconds probably came from that run's 798 shards**, which a zone given as `--machine` had caused. The default is eight a node.

## What each change gains

| Eight shards a node | Encode | With lapses | Build | With lapses | |
|---|--:|--:|--:|--:|---|
| Before | 0.39 | 2.06 | 2.60 | 3.67 | |
| A. A node helps once it has time for one more build, not two (`687ac452`) | | | 2.07 | 3.30 | Kept |
| B. Any unit runs again at twice the mean | | | 3.02 | 3.24 | Dropped: it repeats the work of machines that are merely slow |
| A, and B only if the unit is late for its own node too (`beb446b3`) | 0.39 | 1.15 | 2.08 | 2.87 | Kept |
| C. A late task gives up its unread files (`0a83b978`) | 0.39 | 0.47 | | | Reverted in `3dcdfa6a` |

On five seeds these gained nothing steady beside A: charging a node for the copies that it has yet to take, helping the furthest node before a neighbour, and other margins for helping.

Six real nodes with 48 shards, slowed unevenly by a delay for each batch, built in 36.4 to 37.1 s with the kept changes and in 36.5 to 37.8 s without. That shows only that they do no harm there.

## Giving up unread files won in the model and lost on real nodes

Each file got an id of its own, so that the rows did not depend on where a task stopped. The rest became up to four new tasks. Both versions passed fault trials with most tasks forced to stop early.

- **An allowance** (`0a83b978`): a task is told at its start to stop after three quarters of the time that the fleet still needs. A job's first tasks get none, since there is no forecast yet.
- **A recall** (`02172149`): the coordinator calls a task once it is late.

Six nodes each read through a proxy of limited speed, and one proxy fell to a quarter after 5, 6, 7 or 8 s. Each figure is one import, in seconds. All have the kept changes.

| Input | Design | No proxy slows | One slows |
|---|---|---|---|
| 1,200 files of 95 KiB | Neither | 10.5, 10.7 | 28.0, 20.5, 18.1, 14.8 |
| | Allowance | 10.6, 10.5 | 29.2, 23.3, 19.6, 16.2 |
| | Recall | 13.6, 15.0 | 20.2, 18.4, 17.1, 17.4 |
| | Recall, only once a node is idle | 13.1, 12.2 | 15.3, 14.2, 15.6, 14.7 |
| | And only at 1.5 times the usual time | 10.4, 10.4 | 23.4, 20.7, 18.4, 12.9 |
| 192 files of 2.6 MiB | Neither | 11.8, 12.0 | 15.8, 17.3, 15.8, 16.3 |
| | Allowance | 11.8, 12.0 | 16.8, 15.9, 16.9, 18.2 |
| | The last kind of recall | 11.4, 11.4 | 15.3, 15.4, 17.4, 16.5 |

A first series had the allowance 2 to 4 s ahead in three runs of four, which the series above did not repeat.

The wrong guess was that unread files are free to give away. A reader requests up to 64 files ahead, and they arrive side by side, so a task that stops throws those bytes away: the plain recall fetched a third more. The design is worth another try once requests ahead are bounded by what the store delivers in one round trip, or on a fleet whose slow machines lack processor and not bytes.

## Not built

- **Sharing a shard's build.** Cutting every build in four is like 32 shards a node. With A and B the model then loses 1.54 s, against 2.10. That is 2% of a night, for a prepare entry with several builders. Sixteen shards a node lose 1.63 s with the kept changes, and need no code.
- **Taking the calls off the coordinator.** A task's request takes 31 µs to encode and has 3.3 kB, against 6 µs and 1.3 kB without the recipe and the peers. That is 0.25 s for a night's 10,000 tasks. In a profile of 80,000 files, the listing took about 0.4 s of processor, the plan 0.3 s and the record of the files 0.7 s.
- **Processor time a row.** A profile of two nights on three nodes is flat. Reading back takes 16%, packing pages 16%, and the tasks 31%. `memmove` has 6%, spread over many callers, and no other function has over 3%.

## On 24 machines

One machine cannot show machines that differ, or a network that costs processor time. So the question for a fleet was: is the night shorter with sixteen shards a node
than with eight, as the model says, and in which seconds do machines still idle?

Each row is a new cluster on the same 24 one-core machines, with 12 stores, in this order. A night has 90 million rows. The floor was 8.5 and 8.4 s.

| | Nights, s | A node's user, kernel, stolen and idle seconds in the third | Index on all, s |
|---|---|---|--:|
| 3f788fb1, 8 shards a node | 17.3, 16.8, 16.3 | 5.6, 6.2, 2.4, 2.0 | 23.9 |
| 3f788fb1, 16 | 17.3, 16.2, 16.2 | 6.0, 5.7, 2.5, 2.0 | 26.0 |
| 0.5.0, 8 | 15.8, 15.4, 14.6 | 5.4, 5.0, 2.3, 1.8 | 8.1 |

Sixteen shards gain nothing here, so the default stays. Only 2 s are idle: about 0.4 at the start, 0.3 between the phases, 0.6 at the end, and the rest while the stores set the pace.
So at this size the gap to the floor is processor time, and not the schedule.

The run also showed that the sliced build took three times as long as 0.5.0's, which 32 cores had hidden.

The next question was what the cheaper rows and the changes to the build gain there, and whether batches and large queries keep their pace across machines.
On another 24 machines, whose floor was 7.9 s, in this order:

| | Nights, s | Their CPU, s | Index, s | Three sums, s | CHECK TABLE, s |
|---|---|---|--:|--:|--:|
| 0.5.0 | 18.9, 18.4, 18.1 | 202, 191, 189 | 9.8 | 11.5 | 9.3 |
| 329e8067 | 17.6, 16.3, 17.4 | 176, 155, 169 | 15.2 | 2.9 | 15.7 |
| The same, on a third cluster | 16.5, 15.5, 15.3 | | | | |

That is 1.9 to 2.2 floors, against a goal of 1.5. On both fleets a later cluster was faster than an earlier one, whichever binary it ran, so these runs show no gain beyond that.
Over the 270 million rows, the top customers took 2.7 s and the search for duplicate tracking numbers 9.6 s. [The season](season.md#on-a-fleet) failed there.

[Six and 96 machines](a-night-on-96-machines.md) were traced next.
