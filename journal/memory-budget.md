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

## Turns that ran out together

`TestANodeCatchesUpWithCollectionsWithinItsMemory` once showed 273 MiB of 256. Huge pages were suspected, wrongly: a node under 8 GiB has none in its heap.
Three copies of the test on two busy cores peaked at 276, 346 and 375 MiB, with up to twelve collections holding their turns at once. Each had waited its own 2 s, so all that had queued together ran together.
A waiter now also waits until the latest turns are 2 s old (06e83bd3). The same three runs then peaked at 200, 204 and 206 MiB.

## A node at its limit, with huge pages

One node of 8 GiB ran dry runs, index builds, a grouping and a window over 30 million rows, side by side for 75 s. Huge pages were forced on, and their stretch was collapsed every 10 s, as the kernel would do in half an hour.
Go's own count reached 7,679 MiB of its limit of 7,702, and 2,720 MiB lay in huge pages. The resident peak was 7,626 MiB of 8,192, and no sample was above Go's count. That is one run, and nothing was changed for it.
