# late-votes-elect-no-leader

- **Found by** a tester, a model, with the part scale, as shards without a leader 75 s after a node's return. That run was not traced. A test with late messages shows the same state.
- **Showed:** With a zone away, a shard elected nobody for as long as each answer of its other replica took longer than an election timeout. So did a quick disk beside a very slow one.
- **Cause:** The first in line never lengthened its timeout, and it is often the only replica that may stand. Each vote came for an election that it had given up. A new leader also has only one timeout to hear from a majority.
- **Fix:** Every candidate adds one, three and then seven timeouts after failed elections. A new leader waits as much longer for its first answers as the votes took.
- **Cost:** A candidate that has failed three times can take 8 s longer to try again.
- **Test:** `TestALeaderIsElectedThoughEachAnswerOutlastsTheTimeout` and `TestAQuickDiskIsElectedBySlowOnes` in replica.
