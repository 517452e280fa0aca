# Building on while a lost worker's tasks run again

## Problem

On two fleets of 400 machines, half of the nights redid one node's work with no fault. A node was silent for 4 s, or its host starved it until the metas called it slow.
On the second fleet two such nights took 34.1 and 33.7 s, and one without took 28.7.

The node's tasks were only 1.4 s of work for a few others. But the coordinator stopped all 400 builds under way, ran those tasks with the rest idle, and began again. Each node sorted 9.3 shards in place of 8.

Hardly any build needed that node. Owners had collected its outputs before the builds began, and an output's id does not say who made it. Only guests that ask the sources missed it.

## Options

| Option | Outcome |
|---|---|
| Wait longer before giving up | Not built. It helps with a silence of 4 s, but a real loss costs as much more, and a starved node stays so for up to 19 s. |
| Leave the builds that missed it to the next round | Not built. Those would then be built with the fleet idle, which takes 2 to 3 s. |
| **Run the tasks beside the builds** (dbcdeaf5) | Giving up becomes cheap, so the rules for it stay as they were. |

The tasks run on a copy of the job's fleet. If each gives the output, rows and extent that it gave before, later lists get a new manifest. A build that missed the node is postponed until then.

The round still stops as before in three cases, and the next one keeps whatever the tasks have made:

- Over an eighth of the outputs are lost or without a lease, as in a small cluster or with a zone.
- As many builds have missed the node as there are nodes. The owners then lack its outputs, and every build would fail in its turn.
- A task fails, or gives something else.

## Figures

One 32-core machine, with data on tmpfs and an address for each node. One node was frozen for 8 s, a second into the builds. The commit and its parent ran alternately, and the count and a sum agreed in all runs. The first run of each series met a cold machine.

| Seconds of the import | Before | After |
|---|---|---|
| 36 nodes on 12 cores, 3.75 million rows each | 29.0, 17.8, 17.3 | 15.2, 16.3, 15.1 |
| 24 nodes on 24 cores, 7.5 million rows each | 23.3, 13.0, 13.3 | 14.9, 14.0, 13.5 |

In the first row the builds took 9.0 to 9.5 s in one round, against 11.2 and 11.5 in two with the tasks between them.

**The second row gains nothing, and may lose half a second.** The round stopped 0.2 s after the loss, since most builds missed the node. Probably the inboxes had no room for twice the rows.
So the gain is for nights whose shuffled entries fit in memory twice, once as outputs and once in inboxes.

## Tests

`TestAFleetBuildsOnWhileALostNodesTasksRunAgain` holds back the object store, and requires that three quarters of the files are staged meanwhile. It also restarts the coordinator, and a node that stands in.
