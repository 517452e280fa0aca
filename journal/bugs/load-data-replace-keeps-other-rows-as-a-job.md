# LOAD DATA … REPLACE kept a row as a job that a transaction removes

- **Found by:** a tester (a model), part "caveats".
- **Showed:** The lines (1, A), (2, A), (2, B) left parcel 1, which MySQL removes.
- **Cause:** A job settles the primary key first, so the second line never replaced the first.
- **Fix:** The node first reads the file. If one primary key comes with two values of another unique key, the load is a transaction.
- **Cost:** That read, by one core. Such a file gets 1197 past 64 MiB, and 1235 under WITH.
- **Test:** `TestALoadFollowsTheOrderOfItsLines` in test/corrections/choice_test.go.
