# A large INSERT … SELECT got 1213 for rows that it never read

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** Beside a client that locked one row of the archive and changed another of the source, it lost three times in two seconds. 0.6.0 copied the rows.
- **Cause:** The new check of others' locks reads all of the source again, whatever the WHERE.
- **Fix:** After such a loss the statement runs as a job from a query, which records its reads as a transaction does.
- **Cost:** The first job's work is lost, and the rows then pass through the client's node. A job whose client has left is not run again.
- **Test:** `TestACopyDoesNotKeepLosingToRowsThatItNeverRead` in test/corrections/rivals_test.go.
