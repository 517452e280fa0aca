# A killed LOAD DATA cancelled the job that its label had attached to

- **Found by:** a tester (a model), part "access".
- **Showed:** An account without SUPER ended root's import, by a LOAD DATA with the same label and then KILL QUERY.
- **Cause:** KILL cancelled whichever job the statement waited for.
- **Fix:** A statement never cancels a job to which it only attached.
- **Cost:** None.
- **Test:** `TestKillOfALoadThatAttachedLeavesTheJobAlone` in test/corrections/privileges_test.go.
