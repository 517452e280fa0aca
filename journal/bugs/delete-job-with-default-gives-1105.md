# delete-job-with-default-gives-1105

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** A DELETE with `DEFAULT(column)` in its condition gave 1105 as a job.
- **Cause:** A job's condition cannot bind it.
- **Fix:** It is refused by name, as a subquery is. It still works in a transaction, and never did in a job.
- **Cost:** None.
- **Test:** `TestOptionsThatMakeNoSenseAreRefused` in test/corrections.
