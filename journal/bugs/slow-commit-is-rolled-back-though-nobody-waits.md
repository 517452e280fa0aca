# slow-commit-is-rolled-back-though-nobody-waits

- **Found by** a tester, which is a model, in its part "core".
- **Showed:** A 3 MB write from a node on a 1 Mbit/s link always got 1213. No release had it: `79e9e47` brought it.
- **Cause:** A commit falls silent once one call takes 4 s, and shards had begun to roll back every silent commit, waited for or not.
- **Fix:** A shard's own look at lasting locks only starts the clock. It takes a waiter to roll back.
- **Cost:** A dead node's locks stay until they are met or swept, and are asked about once a second.
- **Test:** `TestSilentCommitThatNobodyWaitsForIsNotRolledBack` in internal/storage/store.
