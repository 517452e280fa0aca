# Dividing a node's memory

**Problem.** `--memory` is a promise about resident size, and Go's limit is soft and covers only Go's own memory. The
binary is large, with a SQL engine and etcd in it, and the pages that a node touches count too.

**Choice.** Go's limit is the flag less 5% and less a fixed amount for the program. The store gets 20% of that and bulk
work 45%; the rest is for statements and the collector. The shares are a first guess that was not varied.

**The shares came to add up to 115%.** Statements were later given a third, and unread streams a sixth, with nothing taken from the
others. A model found that by reading. The manual's limits on rows, files and statements follow from the shares of bulk work and of
statements, so cutting those would have refused work that 0.5.0 takes. The store went from 20% to 15% instead, and streams from 17% to
5%, which gives 98%. That leaves a 3,000 MiB node 350 KB for each of 400 streams, where it had 1.2 MB. Its effect on a fleet has not been
measured. File readers may still borrow a quarter of the bulk share beside another job's sorts, which one tree of reservations would end.

**What was measured.** The largest node's peak over `bulkhead bench run --rows 4000000 --files 1600`, on three nodes and a
busy 32-core machine, one run each:

| Left for the program | `--memory` | Peak |
|---|---|---|
| 48 MiB | 256 MiB | 240 MiB |
| 48 MiB | 200 MiB | 211 MiB |
| 48 MiB | 176 MiB | 181 MiB |
| 48 MiB | 128 MiB | 158 MiB, and the second night took four times the CPU |
| 64 MiB | 200 MiB | 175 MiB |

**Wrong guesses.** That the program takes 48 MiB: after a run its resident pages were 58 MB. And that 128 MiB would do. Every
overshoot came in the closing sums and check, not in a job. Less than 200 MiB is now refused.

**A gap, closed in `dc13683`.** Each block of task output has an index with a place for every shard and stream, and those were outside the budget:
128 KiB a block at 8,000 shards, even once the block had spilled. They now count. A sixteenth of the output's budget is left to the
indexes of spilled blocks, and past that they spill too, at the price of a second read for each part.
