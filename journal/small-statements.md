# Small statements

## The problem

A point read cost about 900 µs of CPU over all members. It asked the meta for a timestamp, called the shard's leader, and had that confirm itself with a majority.
A prepared statement was parsed again for each run. In sysbench's `oltp_read_write`, a SUM over a hundred rows started a stage on every node.
[Row queues](row-queues.md) had also cut skewed `oltp_write_only` to 0.36 of 0.5.0's rate.

The goals were four times 0.5.0's point reads, twice its inserts, and four times its skewed `oltp_read_write` with under 5% retried. **All three are missed, and `oltp_write_only` is still slower than in 0.5.0.**

## What changed

These gains were measured on a crowded machine, so differences under 15% mean little.

| Change | Commit | Its own gain |
|---|---|---|
| A read skips its barrier if the meta has stamped no commit on that table and shard since the replica's last one. A node's own replica then answers with no call. | 593989e0 | A point read's CPU fell from 772 to 508 µs. |
| A prepared statement keeps its tree, and calls reuse goroutines whose stacks have grown. | a5a7dde6, b918c8be | From 508 to 374 µs, measured together. |
| A grouping of provably few rows stays on the gateway. | c64f271b, bcba7c5f | Most of `oltp_read_write`'s fall from 129 to 54 ms of CPU. |
| A hot row passes on once its commit is stamped, and its own shard decides. Small writes make three calls fewer to the meta. | 81a00f19, e8719ec1 | Not measured apart. With the rest, `oltp_write_only` went from 0.36 of 0.5.0 to between 0.52 and 0.89, and to 0.74 on an idle machine. |
| A replica reads less to apply a commit. | 47fd2d74 | Not measured apart. With the rest, an insert's CPU fell from 3.7 to 3.3 ms. |
| An UPDATE reads its new unique keys in batches. | 48168505 | 20,000 rows took 0.62 to 0.70 s, against 11.0 to 14.0 before all these changes. |
| A short scan sends no filter that only repeats its bounds. | cab06412 | Compiling the filters was 3% of a profile. Timings cannot show it: two of three runs were slower. |

No clock takes part in safety. The barrier's rule rests on the meta's stamping every commit.

## Figures

Three nodes and three metas on eight idle cores, with 32 clients and 500,000 rows. Each release ran three times, in turn. The last change above came later.

| A second | 0.5.0 | After | Ratio of medians |
|---|--:|--:|--:|
| Point reads | 6,148, 7,542, 7,582 | 11,875, 15,130, 13,543 | 1.8 |
| Inserts | 1,735, 1,847, 2,119 | 2,088, 2,409, 2,355 | 1.3 |
| Skewed `oltp_read_write` | 61, 67, 87 | 119, 149, 161 | 2.2 |
| Skewed `oltp_write_only` | 354, 398, 490 | 295, 295, 306 | **0.74** |

`oltp_read_write` still has about 75 retries for 100 commits, since no update may be lost. Under READ COMMITTED it has 1 to 2, against 0.5.0's 43 to 57.

sysbench draws new keys for a retry, so under 0.5.0 it drops the hot work. A real program retries the same work. A copy of `oltp_write_only` that does so gave this, on the crowded machine with 100,000 rows:

| Commits a second | 0.5.0 | After |
|---|--:|--:|
| A retry draws new keys, as in sysbench | 469, 386, 387 | 419, 234, 201 |
| A retry keeps its keys | 83, 69, 76 | 338, 214, 173 |

About 60% of the transactions are in the hottest row's chain, so the rate follows from how long each holds it: a read, the later statements, the prewrite and the stamp.

## A shorter hold on a hot row

Timers in the session gave the mean time for which one transaction of `oltp_write_only` held the hottest row, on the idle machine at eaf60cca:

| Step | ms |
|---|--:|
| The last holder's decision, and the statement again | 2.4 |
| The client's later statements, with their reads and their calls to the meta | 3.6 |
| The prewrite | 2.9 |
| The commit timestamp | 1.3 |

| Change | Commit | Commits a second without and with it, on the crowded machine |
|---|---|---|
| Behind a queue of four, a write answers from its snapshot. The transaction waits at COMMIT, and the node repeats its statements there. Another answer than before is a 1213. | 29eb93f2 | 152 and 269, one run each, together with a quicker timestamp (a509ca04). An earlier run of the new code, beside tests, gave 71. |
| The holder passes the row's new value through the queue. The next repeats its statements at once, and its prewrite requires that version. | 9b4d157c | 312, 322, 365 and 388, 411, 333 |

Letting the next writer answer its client from an undecided value would have saved about as much as the second change, but that is a dirty read. At COMMIT the client is shown nothing more.
The first version took the postponed rows in the order of their hashes, and so told programs that lock in one order of deadlocks (02b8bb5d).

Both idle-machine comparisons follow, with three runs of each in turn. The first had 200,000 rows and 3 s a run. The second had 500,000 rows, 4 s and a slower host.
In both, a commit also [waits for most metas](last-moments.md), which it did not in the table above.

| A second | 0.5.0 | 29eb93f2 | Ratio | 0.5.0 | 02b8bb5d | Ratio |
|---|---|---|--:|---|---|--:|
| Point reads | 7,467, 8,058, 8,097 | 16,568, 16,802, 17,503 | 2.1 | 6,100, 5,855, 6,725 | 11,324, 11,272, 12,345 | 1.9 |
| Inserts | 2,108, 2,108, 2,197 | 2,467, 2,530, 2,390 | 1.2 | 1,613, 1,652, 1,841 | 1,551, 1,905, 1,955 | 1.15 |
| Skewed `oltp_read_write` | 78, 80, 84 | 166, 151, 170 | 2.1 | 51, 53, 63 | 111, 100, 108 | 2.1 |
| Skewed `oltp_write_only` | 437, 431, 417 | 344, 406, 375 | **0.87** | 275, 330, 343 | 293, 254, 322 | **0.89** |

So the idle machine does not confirm the second change's gain.

## What failed, or was not built

- c64f271b tried every range on the gateway first, and gave up after 1,024 rows. Long ranges paid for those rows twice. bcba7c5f asks for a proof that the range is short.
- Parsing and planning were guessed to be the largest cost. The barrier's calls were larger. Planning is now 21% of a point read, so a cache of plans would gain 1.25 times at most, and plans hold their parameters' values.
- A commit with one sync needs another [commit point](commit-point.md). An insert's profile is otherwise flat, so that is the next step for inserts.
  For one shard there is a design with no clock. The leader gives out a ticket, the node takes its timestamp, and one entry both checks and commits if the leader has confirmed no read since the ticket.
  Later reads wait for that entry. Otherwise the entry is an ordinary prewrite. After any error the node must log a rollback before it may report a failure.
- In a read of 10,000 rows through an index, 54% of the CPU finds and decodes the rows' pages, and calls take about 15%. So having the nodes fetch the rows themselves would gain little.
- The meta confirms its leadership for each batch of timestamps. A lease would save that, but would make a clock part of safety.
- Failing at once in a long queue would bring back 0.5.0's figure for `oltp_write_only`, but only because sysbench then drops the work.
