# Some statements failed once they were large enough for a job

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** A default of RANDOM_BYTES, a generated column set to DEFAULT, and GET_FORMAT each worked on a few rows only.
- **Cause:** The workers' plan refused them with errors that did not lead to a job from a query.
- **Fix:** Whatever the workers cannot plan becomes a job from a query, and their plan now covers the defaults that every row needs.
- **Cost:** None.
- **Test:** `TestWhatTheWorkersCannotPlanIsAJobFromAQuery` in test/corrections/choice_test.go.
