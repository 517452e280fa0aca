# meta-election-keeps-a-stuck-job-alive

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** With an election every 50 s, a job with no progress was never aborted.
- **Cause:** The stall was timed in one term's memory.
- **Fix:** The elected meta stores its length with the job, and the next counts on.
- **Cost:** A catalog write every 2 s for a job that stands still.
- **Test:** `TestAStallIsCountedAcrossElections` in meta.
