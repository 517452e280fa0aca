# A join after a lock was hundreds of times slower

- **Found by:** a tester (a model), part "caveats".
- **Showed:** A join of 0.06 s had no answer in 30 s, after an UPDATE that left its row as it was.
- **Cause:** Every read after a lock is a locking one, and those never built a hash table, which locks all of the inner table.
- **Fix:** After 1,024 lookups the join tries one, if the table has at most eight rows for each. It tries with a plain read, and locks the table only if it keeps the result.
- **Cost:** Such a transaction gets 1213 after any write to the inner table. A join that itself says FOR UPDATE or FOR SHARE still looks up each row.
- **Test:** `TestAJoinAfterALockStopsLookingUp` in test/sql/locked_join_test.go.
