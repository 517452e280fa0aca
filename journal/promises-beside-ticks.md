# The promises beside ticks and retirement

A model that wrote none of this code ran `test/promises` at `4bdd8df9`, with seed 11 and `-hooks retire-any-rows`, for three minutes a cluster. Hold had 96 shards, so that batches took ticks.

| Cluster | On eight shared cores | At `0d74fd43`, on 32 cores that were nearly idle |
|---|---|---|
| Hold, quiet | Passed, 19,992 requests | Passed |
| Hold, forgetting | 1 late of 1,626 | Passed |
| Hold, remembering | 7 late of 1,594 | Passed |
| Upheavals, zones | 5 late of 4,267 | Passed, at `2a3fc5f9` |
| Upheavals, upgrade | Passed, 5,846 | Passed, at `2a3fc5f9` |

No run had a wrong row, count or order. The late requests took over 130 s, beside rewrites that kept advancing, or across a crash of all members.
The second column is one control run of each with the same seed: 67,109 requests in Hold, and 22,289 in Upheavals. It supports the guess that the cores were the cause.

## Found and left

- `loader.Load` is not idempotent. A call that is delivered twice can be published by a tick and also become a job. Only the hook `repeat-calls` delivers one twice, since `wire` never sends again.
- Under that hook `RecordCutoffs` never ends, so it cannot be combined with cuts.
- No test fails if a new meta stops counting as a leader's announcement.
- The model test missed that a later `replace_where`, TRUNCATE or RENAME passed a batch with no record. A tester's pairs found that, and [such a batch is now refused](ticks.md).

## After expiry by heads

A model that wrote none of the code ran each check once at `0cc2dbed`, on 32 idle cores, with `-promises 3m -shards 96 -hooks retire-any-rows`. Neither gave a wrong answer.

| | Seed | Requests | Faults | |
|---|--:|--:|--:|---|
| Upheavals | 73120 | 15,546 | 27 | Passed |
| Hold | 73119 | 66,562 | 122 | **Failed** |

In the lane `remembering`, four DELETE jobs took 136 to 301 s with their queueing, and a DELETE, an UNDO and a DROP timed out. One still used about 35 s of processor time for each task after the faults had ended.
The suspects are `countRetired` and `besideRetired` in `worker/retire.go`, which open a scan for each stretch, and the hook makes far more stretches than a user can. That was not proven.
The same seed then passed once at `4b572a34` without the hook, with 66,486 requests, of which the longest took 67 s.

One UNDO also logged "verification failed" beside a unique build that had found duplicates. It planned again and succeeded.

[A later entry](what-a-retirement-costs.md) has the cause of both. The model that fixed them ran only `remembering`, with that seed and the hook, on eight cores that other work shared. These are all of its runs, and none had a wrong answer.

| | Requests | Longest, s | |
|---|--:|--:|---|
| `4b572a34` | 1,269 | Timed out | **Failed**: a DELETE, and the DROP behind it |
| `e7b7cb6b` but for its fix of `replace_where`, beside a suite of tests on the same cores | 3,006 | 125 | **Failed**: one DELETE |
| `8008628a` | 3,781 | 79 | Passed |
| `aaad7710` | 3,860 | 55 | Passed |

The DELETE of 125 s retired nothing. Its job was turned away by an index build, so its 60,000 rows went in a transaction, beside two index builds and two crashes of a zone.
Such a transaction takes 3.6 s of processor time by itself. I blame the crowded cores, but have no profile of it, and nothing was changed for it.
