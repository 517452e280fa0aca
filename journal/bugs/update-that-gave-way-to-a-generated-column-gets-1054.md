# An UPDATE that gave way to a generated column got 1054

- **Found by:** a tester (a model), part "operator".
- **Showed:** With a batch imported meanwhile, the job failed on the new column, which the statement never named.
- **Cause:** [An earlier fix](update-job-that-gives-way-runs-again-over-imported-rows.md) read the rows by the definition of the first claim, and wrote them by the present one.
- **Fix:** It reads the rows of the first claim by the present definition.
- **Cost:** None.
- **Test:** `TestAnUpdateThatGivesWayOutlastsANewColumnAndTheRetention` in test/fence/builds_test.go.
