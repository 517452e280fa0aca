# An UPDATE that gave way to a build also changed the rows imported beside it

- **Found by:** a tester (a model), part "core".
- **Showed:** `SET cents = cents * 100` multiplied a batch that was imported while its job ran.
- **Cause:** The job read its rows anew at the version of its second claim. Beside a paused build it failed, and ran again as a transaction.
- **Fix:** It reads at the version of its first claim, since it has held its rows from then on, and the shards check that none has been written. Once loads have gone on beside it, no transaction takes its place.
- **Cost:** Beside a paused build and an import it gets 1205. Before cluster version 6 it runs again [as a job from a query](delete-from-a-query-removes-the-correction-that-waited-for-it.md).
- **Test:** `TestAnUpdateThatGivesWayLeavesImportedRowsAlone` in test/fence/builds_test.go.
