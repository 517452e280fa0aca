# A large DELETE of duplicates never ended beside a locking application

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** It got 1213 after 57 s, while a client locked and updated one row that had no duplicate. 0.6.0 ran it.
- **Cause:** The new check of others' locks takes any lock in the table for one on its own rows, as a large transaction does.
- **Fix:** A commit no longer reports the locks on keys that it also writes. A rival for such a key meets the new version anyway.
- **Cost:** None. Other kinds of lock needed [another fix](job-from-a-query-loses-to-locks-on-other-rows.md).
- **Test:** `TestDuplicatesAreRemovedBesideALockedUpdateOfAnotherRow` in test/corrections/rivals_test.go.
