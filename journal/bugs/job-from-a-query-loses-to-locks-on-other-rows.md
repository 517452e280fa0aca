# A job from a query lost to locks on other rows

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** The DELETE of duplicates got 1213 beside a client that kept locking a row with no duplicate, by a secondary index or a range. 0.6.0 ran it.
- **Cause:** The meta kept only hashes of locks. A job has too many rows to name, so it took any lock in its table for one on its own rows.
- **Fix:** A commit also tells the meta the keys and ranges that it has locked. A job whose reads have changed fetches those, and looks for each of its rows in them, old and new, in every index. A smaller DELETE, which is a transaction, proved to lose in the same way, as it had in 0.6.0. So any autocommit write now asks too. What the meta has forgotten counts as locked. Refusing all locks during the job's second try would have been simpler, but would have stopped the application for that long.
- **Cost:** Up to 16 MiB on the elected meta. Such a job reads its file once more, while the commits with a lock in its table get 1213. It still loses if the cluster has taken over about 60,000 different locks since one in its table.
- **Test:** `TestDuplicatesAreRemovedBesideALockedUpdateOfAnotherRow` and `TestAJobFromAQueryHeedsALockOnTheValueThatItAdds` in test/corrections/rivals_test.go, with the mutations `no-log-of-locks` and `no-locks-on-entries`, and `TestAFewDuplicatesAreRemovedBesideLocksOnOtherRows`.
