# One health function, and a frozen zone

**Problem.** A review by a model counted twelve detectors of slow members, and nothing that added their timers up against the promised two minutes.
A node could be slow by its own measurement and sound by the meta's, and builders asked both. And when a zone froze, all other nodes stood idle for 3 to 5 s.

## What is now in one place

This is eb55184e. The options were weighed on paper, and only the chosen ones were built.

| | Before | Now |
|---|---|---|
| A node's health | Three tables on the elected meta, and builders polled each source for its link's verdict | `diagnose`, a pure function of one record for each process. A node reports its link in its polls. |
| A job that gets nowhere | The meta counted stalls, and each coordinator went on with its predecessor's count of an outage | The meta advances one `Stall`. A coordinator only says that a shard is out, and why. |
| The waits | Constants in seven packages | `base/deadline`. Its test adds up the longest chains, to 91 and 102 s. |

**The aim of less code was missed.** The product grew by about 130 lines, the rule for zones and the table included.
Several detectors stay apart. The metas' suspicion of their leader must work when no meta serves. A node's verdicts on its own calls, disk and link concern one pair of nodes, or act sooner than a poll could.

Deleting `storage/slowlink` would have met the aim, so its verdicts were switched off, leaving only the lags of the polls. An import of 6 million rows beside one narrow link then took longer in three of four pairs of runs, so it stays.

| The link | With it, s | Without, s |
|---|--:|--:|
| 10 Mbit/s | 7.5 | 18.8 |
| 50 Mbit/s | 7.7, 10.1 | 14.0, 49.7 |
| 200 Mbit/s | 8.2 | 5.7 |

The notions of identity were not merged. The closest two are a node's count of starts, which orders its processes, and its random incarnation, by which a process knows its own join after a lost reply.
On paper, one number would only pack the two, and would need a migration.

The fault trials of slow nodes, cuts, full disks and lost majorities passed with the same seeds.

## A frozen zone

Each call waited out 2 to 4 s of silence, and the job gave up a node's outputs only after that or its lease.

| Option | |
|---|---|
| Shorter silences and leases | One node on a crowded machine often pauses for a second, and each false alarm costs its outputs. |
| The coordinator decides alone | Builders and routers would go on waiting. |
| **The meta ends a zone's leases when all of its nodes are silent beside the other zones** | Chosen. Three nodes of each zone poll often during a job. Calls to such a zone then fail after one missed probe. |

Nine nodes in three zones loaded 12 million rows, with each zone pinned to one core. A zone and its meta were frozen once half of the night's CPU time was spent. The machine was busy, and each figure is one run.

| | Calm night, s | With the freeze, s | Ratio |
|---|--:|--:|--:|
| Before, at 6d3ce000 | 4.2 | 8.0 | 1.9 |
| The same, with the elected meta | 4.0 | 10.4 | 2.6 |
| After | 4.2, 4.8 | 6.7, 5.8 | 1.6, 1.2 |
| The same, with the elected meta | 5.0, 4.7 | 7.7, 6.2 | 1.54, 1.3 |

The goal of 1.5 was met in two runs of four. The later binary has other changes too. With a third of the cores gone and their tasks to redo, the floor is about 1.4, so the two lower ratios owe something to slow calm nights.
Some 0.3 to 1.5 s are still idle, the longest when the elected meta is lost. It was not measured on separate machines.
