# One loader and one tick for each table

## The problem

On 400 machines 99% of batches took 13 to 29 s, and five a second took 11% of each node's core. [Groups](batches-as-one.md) shared only the staging. Each member was still a job with its own claim and its own entry in the ledger,
and batches with random keys or `on_duplicate` went alone.

Counts are from `test/virtual`: 12 nodes, 96 shards, one meta, 20 ms a round trip, and 1,000 random keys a batch. The slowest batch's time includes the wait for its tick, which is up to 24 round trips.

| Before (aa4df995), and after (550e1b1c) | Slowest, in round trips | Writes of jobs | Messages |
|---|--:|--:|--:|
| One batch | 31, 26 | 4, 3 | 1,244, 1,205 |
| One with `on_duplicate` | 111, 29 | 5, 3 | 15,713, 1,405 |
| 50, at five a second | 65, 50 | 229, 25 | 45,219, 36,731 |
| The same, 12 with `on_duplicate` | 144, 51 | 235, 25 | 126,972, 38,031 |

The streams' messages are mostly probes, which the delay provokes. Checking a tick's labels at once (41933cf2) then took the lone correction from 29 to 26.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| Where does a batch with no record stand in the order? | Its first timestamp gives its rows their ticket, below all that a later write can issue. It keeps that if it becomes a job. | A ticket from the tick would let a slow correction overwrite a later one. To enrol first costs a write, or a second tick. |
| Who reports a bad batch? | It becomes an ordinary job, so no message has a second source. A duplicate so costs a load of its own. | Errors from the loader |
| How are corrections made? | Read the stored rows, stage deletions, and have the shards check that those rows still stand. A batch that loses twice takes the draft's way. | A draft for each tick, which has two shuffles |
| How do files enter the ledger? | One transaction for each tick, beside the staging, by the same rules as any import's. | Marks as keys of the load. They would need runs, merges and checks for an index that no table has. |
| Are all batches loaded so? | Only on a busy or a wide table. A lone batch on a few shards gains nothing, and as a job it outlives its node. | |

A `replace_where` cannot wait for a batch that has no record. The first version let both succeed and said so in the manual, which left a night in the table twice. A tester found that.
So it was with TRUNCATE and RENAME. Such a batch is now refused with 1213, and one that becomes a job enters the queue under its first number. To have the removal ask every gateway would spare the refusal, and is not built.

## What each later change gave

- **Packing beside corrections (41933cf2).** A shard linked any small load with deletions unpacked, so one correction would have left all rows of its tick three times as large. This was found by reading, and not measured.
- **Carrying batches over generations (8bf5ddb0).** Each step of an index build made every waiting batch a job that planned again. At 15 rush-hour batches a second on a very crowded machine, 190 of 600 became jobs, and 99% took 18 s.
  Afterwards only the bad ones did, and 99% took 4.9 s. Each is one run, the machine's load differed, and the same commit lengthened two waits.
- **Aborting a lost loader's ticks (8a632d9e).** Otherwise the next loader took them for rivals, and sent every member away to load alone.

## On 96 one-core machines

| 99% of batches at a busy hour, s (2ad3b7c6) | No job | The night | Corrections | The expiry | An index |
|---|--:|--:|--:|--:|--:|
| One run | 1.7 | 9.1 | 4.0 | 3.9 | 4.4 |

Beside the night the loader took 0.7 to 2.1 s to assemble a tick, since it had one thread among eight. A small node's bulk work now stays back for it.

**The rush hour failed** (054fe97f). A tick had room for about 50 batches and took 3 s, and only one ran at a time. The rest became jobs, which cost more, and 2,000 were soon waiting.
Ticks now have twice the room, a loader that is behind passes batches to two others, and the last refuses them. **Neither change has been measured on a fleet.**

## Wrong guesses

- One core was to assemble a rush hour with a tenth of its time. It took a fifth, and receiving, looking up and sending took as much again.
- To become a job was to be the safe way out of any trouble. Under overload it is the costliest.
- The cost was to be for each node. Calls and syncs are, but each shard still logs two entries and gets a run for each index. Those are most of a flat profile, in which the loader's own code is a sixth.
  With 24 nodes and 192 shards on a crowded machine, five batches a second took 63 ms of each node's second, against 109 (one run each). **The goal of 15 is missed.** It needs fewer shards for each node.

## What is left

- Gateways could route their own entries, and leave the loader only the keys.
- A tick's outcome could ride with the next one's `prepare`.
- A LOAD DATA still takes its place by a write of its own.
