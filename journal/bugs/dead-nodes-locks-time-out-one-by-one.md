# dead-nodes-locks-time-out-one-by-one

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** After a node died under 300 writers, a scan took two minutes.
- **Cause:** A primary times a silence from the first question, and a scan asked about one commit after another.
- **Fix:** Each shard's leader asks about all locks that outlast a second, side by side. That serves every kind of reader.
- **Cost:** A commit whose node is paused for about 5 s is rolled back even if nobody waits for it.
- **Test:** `TestAbandonedCommitsTimeOutTogether` in store.
