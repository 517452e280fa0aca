# A large UPDATE got 1038 while one node was down

- **Found by:** a tester (a model), part "history".
- **Showed:** It never became a job, and nor did a large INSERT … SELECT.
- **Cause:** The sample of its rows asked one node, and a failure counted as few rows.
- **Fix:** The sample goes to whichever replica can serve, as other reads do.
- **Cost:** None.
- **Test:** `TestAWriteIsSampledWhicheverNodeIsDown` in test/corrections/choice_test.go.
