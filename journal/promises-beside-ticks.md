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
