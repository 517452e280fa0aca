# A LOAD DATA job generated its ids after all given ones

- **Found by:** a tester (a model), part "caveats".
- **Showed:** The ids NULL, 10, NULL became 11, 10, 12, and not 1, 10, 11.
- **Cause:** An import numbers rows from above its input's highest id.
- **Fix:** The node first reads the file. If a given id follows a generated one, the load is a transaction. `TestALoadMeansTheSameBothWays` then showed that under IGNORE any mix matters, since a job counts an id that is left out.
- **Cost:** That read, by one core, for every table with AUTO_INCREMENT. Such a file gets 1197 past 64 MiB, and 1235 under WITH.
- **Test:** `TestALoadFollowsTheOrderOfItsLines` in test/corrections/choice_test.go.
