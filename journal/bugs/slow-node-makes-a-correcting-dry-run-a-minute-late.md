# slow-node-makes-a-correcting-dry-run-a-minute-late

- **Found by** a tester, which is a model, in its part "review".
- **Showed:** With one slow node, a dry run with `on_duplicate` took a minute. No release had it: `88f9c21` brought it.
- **Cause:** Builders gave up the slow node's outputs, but only that node had the draft to make them again.
- **Fix:** They don't, while a dry run's tasks are tied to the nodes with its draft.
- **Cost:** Such a dry run goes at the slow node's pace.
- **Test:** `TestDryRunKeepsTheOutputOfAStarvedNodeThatHasItsDraft` in test/links.
