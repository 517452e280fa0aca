# Faults at full size

## The questions, written down first

1. Does the busy hour that stalled 0.8.0 for 310 s now pass? A zone is killed during the index build and is away for a minute, and meanwhile a node and the elected meta restart.
   The build should end within 120 s of the fault, no batch should be aborted, no statement should wait 10 s, and the sums and CHECK TABLE should be right.
2. Does it pass beside a node that its host starves, with a zone that falls silent, and at rush hour?
3. Do 96 machines show [the slow statements](speed-at-full-size.md#statements) that 400 did and twelve did not?

Many processes on one machine share their processors, so a lost zone frees cores for the others, which hides both. 96 machines come first, and then 400 for the first two questions.

Each figure is one run of `bench season`. The machines have one core, and their network is a tunnel on it. A node was starved by six busy loops of higher priority, from before the night on.

## 96 machines

At `0978fb6f`, with nights of 360 million rows.

| Run | Result |
|---|---|
| The traffic of 400 machines, no fault | 99% of reads beside the night took 658 ms, against 1,761 at `b74663fc`, and the night 46 s against 41. So 96 machines do show [the slow statements](bugs/a-jobs-last-pulls-swamp-the-statements.md). |
| A quarter of its statements, half of its batches, a starved node, and the faults | The build ended 89 s after the fault, and nothing failed. The longest statement took 16 s, [for the starved node](how-long-a-node-is-behind.md). |
| Three tenths of the rush hour, with a zone silent during the night | The night took 139 s. For four more minutes up to 8% of statements timed out, and 72 batches failed. One gateway was full, and [could not be marked](bugs/late-leaders-go-unmarked.md). I stopped the run before its sums. |

In the first row 2% of the writes timed out with no fault, in both versions, and I stopped those runs before their sums too. No node logged a slow write. The benchmark has eight connections to a gateway, so they waited in the client once a write took 130 ms.

## 400 machines

At `2aa0d2c9`, in turn with 0.8.0. This fleet was slower than [the last](speed-at-full-size.md#beside-080), and one machine's links failed now and then. That probably explains why, with no fault, both versions failed about one statement in 128, a gateway's share, for a minute or two.

| No fault | `6e1913a7` | `2aa0d2c9` |
|---|--:|--:|
| Nights alone, s | 37.1, 37.0 | 25.7, 24.4 |
| The night, its corrections, the expiry and the index in a busy hour, s | 48.1, 46.4, 21.5, 37.4 | 38.6, 13.9, 2.6, 32.8 |
| 99% of reads and inserts beside the night, ms | 730, 1,223 | 472, 1,071 |
| The same beside the index | 423, 828 | 270, 542 |

0.8.0's nights redid work, so the first row flatters the new version. The night in a busy hour is now 1.5 times a night alone, where it was 1.3: that is the price of the statements' tail.

### The busy hour

| With a starved node | Goal | Result |
|---|---|---|
| The build ends after the fault | 120 s | 117 s |
| Batches aborted | None | None of 1,054. The longest took 14 s. |
| The longest statement | 10 s | **11.7 s** |
| Sums and CHECK TABLE | Right | Right |

No statement took over 4 s in the first 30 s without the zone. The new meta then forgot how far the starved node had been behind, and gave it its leads back for 35 s. The long waits fall there, which is the only evidence.
The corrections, before the faults, took 31.6 s against 13.9 without the starved node. Their coordinator had no idle time. There is no profile, and the new verdicts on slow nodes may be the cause.

### Rush hour

The zone was killed 13 s into the night, and the restarts followed as before. **The night was aborted 80 s later,** for a shard that had no leader, and the run ended there, before its sums.
One gateway lost a quarter of its core to its host, and had no idle time from before the fault. Its shards needed it for a majority, and it was called slow only as the zone returned.
About 25,000 statements timed out. No batch failed, but 1% took over 88 s. Ticks were quick again 40 s after the zone's return, when the night's load had gone.

## What the fixes cost on one machine

`6e1913a7` and `50d9cd18` took turns three times on 32 idle cores, with `bench run --store` and `bench season --store --nights 3 --rows 10000000 --files 4000`.

| | `6e1913a7` | `50d9cd18` |
|---|---|---|
| 20 million rows into an empty table, s | 2.64, 2.28, 2.37 | 2.48, 2.30, 2.55 |
| 20 million more | 2.98, 2.23, 2.18 | 2.32, 2.25, 2.24 |
| A night in a busy hour | 2.24, 2.12, 2.14 | 1.88, 2.10, 2.11 |
| 99% of inserts beside it, ms | 90, 128, 114 | 81, 80, 83 |
| The same beside the index | 51, 51, 50 | 76, 74, 69 |
| The same with no job | 24, 24, 27 | 30, 33, 42 |

The nights show no difference. The last two rows are worse in every run, and I did not find why.

## The seeds that had failed on time

The checker of the promises ran [its three seeds](the-check-of-0.8.md#the-runs-on-the-final-code) again at `5b515630`, once each, on 30 idle cores. They had 8 shards, where the earlier runs had 96, so the manual's limits on time stay.

| | Seed | Requests | Faults | Longest request | |
|---|--:|--:|--:|--:|---|
| Hold with `-hooks retire-any-rows` | 73119 | 92,418 | 133 | 104 s, an ALTER TABLE | Passed |
| Hold with `-also drops,chimes,charges` | 81407 | 93,648 | 87 | 102 s, an ALTER TABLE | Passed |
| Upheavals with the same | 81408 | 41,853 | 38 | 78 s | **Failed** in both clusters, and was not run again |

- In `upgrade`, [two confirmed UPDATEs were lost](bugs/write-that-a-copy-and-its-swap-pass-is-lost.md). That is fixed.
- In `zones`, a lake's import was sent again under its label, after the lake had changed. It got the error that says that its job had loaded, but that a newer file had not. The checker does not know that answer, took it for "loaded nothing", and so could not explain the counts. The checker has yet to learn it.

## Left to try

- Carry a slow node's probation across an election.
- Give a leader its longer patience whenever one of its voters has no lease, without waiting for a verdict on the other.
- Profile the coordinator of the corrections beside slow nodes.
