# What a batch costs

## The problem

[The season](season.md) collapsed at five batches a second. At 3ddbd9a1, on eight crowded cores with 400 statements a second, a night of a million rows took 48 s,
and 1,562 writes timed out. Profiles showed two loops that fed themselves, one on the nodes and one on the elected meta.

The roofline is far below that. The average batch has 14,500 rows, or about 30 ms of a night's CPU. The catalog needs four writes for it, of perhaps a millisecond each.

## The nodes: every batch slowed every write

A batch adds a run to each index of each shard. A prewrite sought each run's filter in Pebble, on three replicas. Each merge of such runs cost a file, an ingest, an excise and a flush,
and waited behind the merges of nights and behind statements. Each flush added a level that every seek then passed through. One key cost about 600 µs.

| Change | What it gave |
|---|---|
| Small runs' filters in memory, and their merges through the memtable on a goroutine of their own (e10958e5) | An early form of it alone cut the checks of keys from 14% of a node to 6%. The season still collapsed. |
| One call for each node to build, and one to link; batches and small merges do not rest (973821b5) | With the last, and the catalog's change below: batches' p99 was 1.1 s on 210 million rows, and the index took 46 s. |
| A seek ends with its run (4e40b5d1), and asks the union filters first (773e974c) | Prewrites fell from 1.4 cores of a node to 0.6, and the index took 19 s. Other changes to builds and to flushes came in between. |
| A node stages all its shards together, and its jobs share their probes of the shards (c4c89837) | Not measured. A profile of the fleet suggested both. |
| The catalog's revision is noted in place (f92d0a39) | Not measured alone. |

The changes in one row were not measured apart. Two other designs were weighed and not built. To build a batch on one node would save its pulls, but would take seconds of one core on 3,200 shards.
To link a few rows as plain entries would save the merges, but they take three times the room.

Figures are CPU milliseconds of three nodes with 12 shards, for one labelled batch. The large ones ran ten in turn on a crowded machine, and include the next 1.3 s of upkeep.

| Each run | 0.5.0 | Now |
|---|---|---|
| 100 rows | 407, 378 | 110, 108 |
| 100,000 rows, the first ten | 797, 809, 712 | 742, 683, 789 |
| The next twenty | 1,070, 863, 814 | 967, 1,024, 982 |

So a batch still costs about 7 ms for each shard that it reaches: 2 s on 288 shards, and 2.9 s for 100 rows on 3,200, a part of which was first handshakes.
The profile is flat: merges take a sixth, and building, flushes and the collector about a tenth each. **That is not in proportion to its rows.** Only [loading the waiting batches as one](batches-as-one.md) would change it.

## The elected meta

A transition made a call for each key that it read, and a claim read and guarded the whole queue. Each change of a job answered every node's poll, each publication made every node fetch the view,
and each worker and shard asked about the job. On 400 nodes that is thousands of calls for a batch.

| Design | Outcome |
|---|---|
| Run the transitions on the meta, and publish all waiting batches in one write | Not built. A claim's permit is a closure, and versions come from revisions, so two publications cannot share one. At five a second there is seldom a second to join. |
| List each transition's keys by hand | Not built. The lists would go stale with each new rule. |
| **Rehearse the transition on what was last seen, and fetch what it read (147f1063)** | Eight calls for a batch's four writes, and a test holds that beside a queue of 100. A wrong rehearsal costs only calls. |

A queue of 400 then still drained at only 8.5 batches a second, with idle processors. The catalog was the wrong suspect: every job confirmed the same recent imports in the table's history,
and backed off from the others. With one confirmer for each (1ebec714) it drained at 25. Turning down lost commits before the log (a22668f8) gave 27, and cut the other metas' cost from 15 to 19 ms a batch to 13.

Each meta was pinned to one core of an idle 32-core machine, and batches of 100 rows came five a second. Figures are the elected meta's CPU milliseconds for each, less what it takes when idle.

| Each run | 0.5.0 | c4c89837 |
|---|---|---|
| 3 nodes, 12 shards | 29, 31 | 16, 14 |
| 400 node processes, 3,200 shards | | 27, 23 |
| The same, with 400 sent at once | | about 80 |

**The goal of a few milliseconds is missed**, and the cost is not yet the same for every cluster and queue. A batch still takes a dozen timestamps and six linearizable reads, each with a round to the other metas.
In a backlog, all sharers that lose a write read again. The next steps are one transaction for the history of files, a first read without a round, and turns at the meta.

## What is left

At 2bb2352a, in [one run beside one of 0.5.0](measurements-0.6.md#batches-and-a-season), statements were faster with no job and beside the night, and slower beside the expiry and the build.
Samples of one node's goroutines found them waiting for Raft's proposals and read barriers, and some for the shard's lock. Whether the disk or the apply loop holds those up was not found.

A night beside a build took ten times its time alone, and batches 16 s, in one run whose host was contended. Without batches, on eight crowded cores, it took 3.8 times. The goal is twice.
Neither run was profiled. The build does not give way to a night, and a batch's task queues for memory behind both, so those are the first suspects.

## 50,000 batches

Batches of 100 rows went into four shards from 12 clients, in 20 minutes on a crowded machine, at 773e974c. Each 5,000 cost the nodes 67 to 86 ms a batch, with no trend, so the check of loaded files is flat that far.
[The manual](measurements-0.6.md#batches-and-a-season) compares the table with one that was loaded at once. Nights of 80,000 files were not timed again.

## The marks of a loaded file

A test's bound on them had been raised for a fourth mark. As varints, and with the reading's hash only in the one mark that can prove something, they fit the bound of 0.5.0 again (3bd73c0f).
That bound counts values. In 0.5.0 the digests were among those, and now they are four keys on top.
