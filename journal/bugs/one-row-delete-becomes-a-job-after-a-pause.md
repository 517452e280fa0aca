# A DELETE of one row became a job after a pause

- **Found by:** a tester (a model), part "flaky".
- **Showed:** After its node had stood still for 7 s, a DELETE by key queued behind an import and a migration, and got 1205.
- **Cause:** Any conflict after 5 s counted as starving, also that of a single commit which had stalled.
- **Fix:** A write starves only after three losses to other writes, over 5 s, while its table has no job or queue.
- **Cost:** A DELETE whose tries are slow takes three of them before it becomes a job.
- **Test:** `TestADeleteThatOnlyStalledStaysATransaction` in test/corrections/choice_test.go.
