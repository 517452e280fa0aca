# Healthy jobs were taken for stalled

A unique index on one shard of 490 million rows was aborted for "no progress" while a core was busy recounting its rows.

**Cause.** Progress had to be reported in three places, and each could be forgotten. A step had to call the session's `advance`, which the recount, the read-back and the key check did not. Its caller had to mark the node as busy. And the coordinator had to start a watcher for that phase, with one of two heartbeat calls.

**Fix.** None of the three is a step's duty any more.

- `yield.Pause` counts as progress. A long loop has to call it anyway, or it cannot be cancelled and does not give way to statements. The worker puts the job's counter into the context of every call.
- The scheduler notes each node that it gives a unit.
- A node has one counter for each job, and one watcher runs for as long as the coordinator does.

Counting a job's processor time, or its running goroutines, would need no call at all. It was rejected without a trial, because a loop that spins or retries for ever would then hold its table for ever. For the same reason a file reader pauses only after 32 KiB, so that a source which sends next to nothing earns nothing.

**The steps that were still silent.** A temporary probe dumped the job's goroutines whenever the counter stood still for 250 ms, during an index build over 56 million rows on one shard, on a heavily loaded machine.

| Step | Longest silence | Grows with | Now |
|---|--:|---|---|
| Removing the sort's spilled files | 0.64 s | The shard | Pauses after each file |
| Sorting a full memory before a spill | 0.3 s seen in the sort; 0.6 s while gathering, which spills too | Memory, up to 1 GiB | Pauses by the number of items, and while it renumbers |
| Waiting for replicas to take a file | Found by reading | The shard, on a slow link | Counts while bytes are sent |

One `fsync` or `unlink` that takes longer than the limit still looks like a hung disk, and aborts the job.

`TestASlowStepIsNoStallAndAStuckOneIs` has both sides.
