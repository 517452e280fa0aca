# A failed job from a query showed its sources' values

- **Found by:** a tester (a model), part "access".
- **Showed:** An account with SELECT only on the target read up to 1,000 card numbers in the errors of a job.
- **Cause:** The record of such a job names no source, which counted as having none.
- **Fix:** Its values are shown only to its owner, or with SELECT on `*.*`.
- **Cost:** Another account that may read all of the sources sees only a summary.
- **Test:** `TestAJobFromAQueryShowsNoValueToWhoMayNotReadItsSources` in test/corrections/privileges_test.go.
