# LOAD DATA in a transaction outlasted KILL QUERY

- **Found by:** a tester (a model), part "core".
- **Showed:** With a costly SET there was no answer 30 s after the KILL.
- **Cause:** Its expressions ran over a whole batch with no context. So they did in the first reading of a file for a job.
- **Fix:** They stop with the statement, as a job's do.
- **Cost:** None.
- **Test:** `TestKillQueryStopsACostlyLoadInATransaction` in test/corrections/choice_test.go.
