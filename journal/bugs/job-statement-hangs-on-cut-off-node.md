# job-statement-hangs-on-cut-off-node

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** IMPORT INTO on a node that was cut off from the metas never answered.
- **Cause:** It watched the node's own copy of the jobs, without a limit.
- **Fix:** The wait also asks the metas every 5 s, and gives 1180 when that call fails. The job goes on.
- **Cost:** A statement no longer waits out a loss of the metas of over 30 s.
- **Test:** `TestStatementOnANodeWithoutMetasStopsWaitingForItsJob` in test/faults.
