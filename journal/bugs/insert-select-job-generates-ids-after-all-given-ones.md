# An INSERT … SELECT job generated its ids after all given ones

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** Rows that asked for the next id got other ones once the statement was a job.
- **Cause:** The workers number rows from above the highest given id.
- **Fix:** Their job gives up when it meets both kinds, and the statement runs as a job from a query. That first gave 1062: the sample had ended the transaction while ids were on their way, so the next ones met the given ones. It now waits for them. Only the script shows that race.
- **Cost:** The source is read twice.
- **Test:** `TestAJobNumbersARowFromTheGivenIDBeforeIt` in test/corrections/choice_test.go.
