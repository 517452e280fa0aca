# A large DELETE removed a row that another transaction had locked

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** `DELETE … WHERE id NOT IN (SELECT …)` of over 50,000 rows removed customers who had just got an order under FOR UPDATE.
- **Cause:** The statement's transaction wrote nothing, so its reads were never checked. Its job looked for writes to its rows, but not for locks on them.
- **Fix:** The job carries the statement's reads. Before it publishes, it marks its table as closing, which refuses the commits that have locked its rows. It then asks the metas for locks since the snapshot and, if there were any, reads again. See [the design](../transaction-or-job.md).
- **Cost:** One more catalog write for such a job, during which a transaction with a lock in its table gets 1213. The mark waits for cluster version 6. Until then a lock that commits between the check and the publication is still missed.
- **Test:** `TestAJobFromAQueryHeedsLockingReads` in test/corrections/rivals_test.go, with the mutations `no-check-of-lockers` and `no-closing`.
