# One ticket, and one function that says who waits

## The problem

Up to `40f03082` a removal took whatever it found when it finally read. So the queue had to choose between losing a later batch and holding it up, and it chose case by case. A ticket had twelve flags and three special places. A job had a ticket only while it waited, so its place had to be kept, given back or taken over by other means. Scripts still found lost batches, two nights stored where one was to replace the other, and batches that waited for a whole night.

Rows now carry the number of their import, and a removal leaves the later ones alone. That frees the queue from protecting rows. It landed in `9eab9956`.

## The design, and what was turned down

**The number.** A write cannot know its own revision.

| Option | Outcome |
|---|---|
| Read it off the record afterwards, as for a claim's version | Not tried. Every reader of a ticket would have to fill it in. |
| The snapshot's revision plus one, with the index in the write | Chosen. It lies after every timestamp from before the request, and within the revision of any from after the answer. |
| Compare that with a statement's timestamp | Wrong. The third import of a write has counter 3, and a statement sent after it may have counter 1 of that revision, so a DELETE would spare a confirmed import. A line is therefore the end of its timestamp's revision. |

Tickets are issued one write at a time, through the key that already gives jobs their ids. So a snapshot that has a ticket has all the earlier ones, and no commit need depend on the queue. Two keys that every waiter wrote, and the meta's holding of claims until those ahead had gone, were deleted.

**Claimed tickets stay in the queue.** The function then needs nothing but tickets, and a node's copy gives the same answer as a transition. The cost is one small key more in two of a batch's four writes.

**Seats.** One pool would let 16 long imports, or 16 waiters, keep every batch out. So batches have a pool of their own, a removal needs no seat, and all waiters that need something else too share one. Queued batches claim side by side by writing the key of their own seat. Two that disagree about the queue pick the same key, and one tries again.

**A batch that meets a rival** keeps its claim for a second before it gives that up. To leave at once would make each of two corrections of one row read its input twice. That second is a guess, and was not measured.

**A build's step goes before earlier loads too.** With a place of its own it would wait for a whole backlog, at every step. It waits only for claims, so no circle comes of that. The removal of a failed build's index became such a step, which replaced a list of the loads that had outlasted the build.

**A waiting DELETE's job takes its ticket over.** A new ticket was the first plan. But an import that waits for the DELETE would then go on, and skip a row that the job removes.

## What went wrong

- **A correction failed with 1062 on its primary key.** The earlier of two rivals now goes on, and only marks the later. That one may have read the stored rows already, and then met the new row in its own check of keys before it looked at the mark. The simulation found it at seed 2. A job that fails on what it has read now asks for such a mark first, and begins again.
- **`skip_loaded` behind an UNDO.** The old queue made such an import fall behind. Deleting that left it free to skip a file that was about to be undone. The first repair had it wait for any earlier UNDO, and so held up a batch of one new file, which `test/order` noticed. It now waits only if it would leave a file out.
- **REPLACE … SELECT counted as only adding rows,** so a later DELETE could have read beside it. It counts as a correction.
- **Two replicas differed at the end of seed 111.** That looked like a fault of the new order. One replica had put off a small purge on purpose, and the test compared them after one round of upkeep. It now runs two.

## The checks

The simulation used to audit who passed whom, and needed an excuse for each exception. It now goes by outcomes, and takes the order of two requests from the revisions at which they appeared. `test/mutation` takes out each rule in turn, to show that the outcomes notice it.
With every load sharing, two guards of the storage were noticed only after 2,064 and 2,702 schedules: they matter when a load's version is older than its publication. So some of the simulation's loads hold their table, as the parts of a restore do. That brought the first to 13. The second took 1,516, and got a script. So did two guards of a rewrite, which needed a load that holds the visible table.

A property test draws queues at random and requires that they can empty. `test/order` sends five kinds of batch past seven kinds of long job, with three more waiting behind each.

## Cost

600 batches of 100 rows, sent by 12 clients to three nodes with 12 shards, at `dab79ebd` and `40f03082` in turn. The machine was busy with other work, and the new binary has all its other changes too, so this only rules out a large loss.

| Seconds | `40f03082` | `dab79ebd` |
|---|---|---|
| To submit them behind a waiting ALTER | 5.0, 2.3, 3.2 | 4.2, 3.5, 4.7 |
| To clear that backlog | 8.6, 4.3, 5.1 | 6.5, 4.8, 5.0 |
| To submit and load them into a free table | 7.2, 7.3, 6.9 | 8.8, 6.4, 8.0 |

## A script that counts groups as imports

`one-crash-beside-a-queue-of-imports-stops-the-cluster` reports one or two aborted imports at `308913c6`, in four runs of four. It counts
the log's lines that say "aborting". Those were all of hidden groups, which end when a member's coordinator is lost, and whose members
then join another. The script's `replace_where` used to hold all batches back until the crash, so no group was under way. They now pass it.
In one run of a copy that leaves groups out of the count, all 1,200 imports were published 12 s after the crash, and none was aborted.

## Claims that void each other

`TestABacklogCostsTheMetasAFewCallsForEachJob` allows 750 calls for 150 jobs, and failed in five runs of eleven on a busy machine. Its jobs used to
claim one at a time. Now they share, and a node's claims lost to each other. So a node sends four at once. Calls in nine runs of each:

| Claims at once | 100 | 4 | 2 | 1 |
|---|---|---|---|---|
| Calls | 637 to 795 | 556 to 638 | 477 to 504 | 405 to 420 |

All took about 4 s. Four leaves the meta some claims to put in the queue's order. No backlog of real batches was timed.
