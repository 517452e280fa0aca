# An UPDATE that gave way outlived its snapshot

- **Found by:** a tester (a model), part "operator".
- **Showed:** It got 1213 after it had waited for a build for longer than `version_retention_seconds`.
- **Cause:** [It reads at its first claim](update-job-that-gives-way-runs-again-over-imported-rows.md), but held neither the rows nor the catalog of that time.
- **Fix:** It holds its table's safe point, and finds the table's loads in the log of the past, as AS OF does. To hold the catalog's history too would have let that grow for as long as a build takes.
- **Cost:** The table keeps its old versions while the job waits.
- **Test:** `TestAnUpdateThatGivesWayHoldsItsRowsButNotTheCatalogsHistory` in internal/cluster/catalog/fence, and `TestAnUpdateThatGivesWayOutlastsANewColumnAndTheRetention` in test/fence.
