# long-gzip-import-gets-other-jobs-aborted

- **Found by** a tester, which is a model, in its part "files".
- **Showed:** A small job was aborted as stalled while a long import held the memory that it needed. Its twin is import-is-aborted-while-another-reads-long-rows.
- **Cause:** Waiting for a task's or a reader's memory did not move a job's heartbeat.
- **Fix:** It does while the node's other work moves. If that stands still too, the job has stalled.
- **Cost:** The small job holds its table while it waits, which may be until a long file ends.
- **Test:** `TestJobThatWaitsForAnotherJobsMemoryHasNotStalled` in test/faults.
