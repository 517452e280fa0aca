# rolling-restart-chases-the-coordinator

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** A rolling restart in the order of joining aborted an import for making no progress.
- **Cause:** The job always went to the node that was restarted next, and redone work does not count at first.
- **Fix:** The job goes back to a former coordinator that has restarted. See [crash loops](../crash-loops.md).
- **Cost:** One optional field in the job's record.
- **Test:** `TestARollingRestartTakesAJobOverTwiceAtMost` in job.
