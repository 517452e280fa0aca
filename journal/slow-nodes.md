# Who finds a slow node

The elected meta times the gap between its answer to a node's poll and the next poll. That needs no call, and covers both the link and the processor.
A node is slow only beside all others but one, and in a small cluster all, so a crowded machine has none. The job may be what slows a node, so each remedy that loses work has a bound.

| Seed 33, 8 runs each, on a busy machine | Seconds |
|---|---|
| Before | 16 to 62 |
| The stall under its own key | 11 to 28 |
| And the meta's verdict | 7 to 10 |

Of 90 slow-link and slow-processor trials three were then still late. In two, it seems, builders waited for a slow worker's output, since its own verdict was stuck behind that.
Builders now go by the meta's too. The same 90 then passed (worst 28 s, a starved coordinator of a long build). No healthy node was called slow during any of those faults.

The third was seed 6, which throttles [the elected meta](bugs/throttled-meta-stays-elected.md).

## What stays late

Only the second of these stays. The others were first left for the reasons below, and have since been fixed: [several nodes](bugs/several-slow-nodes-excuse-each-other.md), [the fourth coordinator](bugs/job-stays-with-its-fourth-slow-coordinator.md) and [the meta](bugs/slow-meta-stays-elected-while-another-is-away.md).

| Case | Weighed | Why not |
|---|---|---|
| Two slow nodes of four, or three of more | Comparing with the median | Where nodes outnumber processors only some work, and those would all be called slow by their own job. And with half of the nodes slow, shards have two slow replicas, which no verdict helps. |
| Two slow replicas of a shard (known bug 49) | | A write needs one of the two. |
| A job's fourth slow coordinator | No bound; a growing rest; counting afresh after progress | Four faults in a row look just like a job that slows each coordinator. That one would be redone until it is aborted as stalled, which is worse than late. |
| A slow elected meta while the third is away | Taking the lead on the one echo | The two share one link, and neither can tell whose end is slow. Half of the time the slow one would take the lead from the good one. Five metas bear it. A node could be the third party, but metas would have to dial nodes, and each write would still cross the slow link. |

## Inserts beside an index build (known bug 35)

`BenchmarkOverload` with 48 connections, six runs each on a quiet machine:

| Rests | Insert p99, s | Build, s |
|---|---|---|
| As they are | 1.6 to 7.9 | 5.3 to 9.2 |
| Stopped for 5 s once they bring no relief | 1.2 to 7.4 | 4.8 to 9.5 |
| None | 0.7 to 5.5 | 2.6 to 4.0 |

Stopping them showed no gain, and was not kept. Inserts never stood still: each half second carried at least 54% of the offered rate. Those connections carry little more than that
rate with no build, so the seconds are the client's queue. That is a matter of speed alone, and no test can show it without timing speed.
