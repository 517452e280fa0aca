# too-large-statement-and-a-batch-writer-stop-each-other

- **Also:** two-restores-at-once-hang-each-other
- **Found by** a tester, which is a model, in its part "review".
- **Showed:** A query that was too large for its node stopped a writer for 50 s, and two restores stopped each other for minutes.
- **Cause:** The oldest statement waited for the memory of an evicted one, which kept its tree's share for its next try, and waited for the oldest.
- **Fix:** Nobody waits for what a statement keeps between tries.
- **Cost:** The query that cannot fit may be tried again for `innodb_lock_wait_timeout` before it gets 1038.
- **Test:** `TestNobodyWaitsForWhatAnEvictedStatementKeeps` in internal/base/memory. Only the scripts show that a retry says what it keeps: two tests on real nodes passed without the fix, and were not kept.
