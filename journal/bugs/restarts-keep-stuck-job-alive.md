# restarts-keep-stuck-job-alive

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** With two of three nodes dead and the third restarted every 42 s, a job held its table for over 180 s.
- **Cause:** Each coordinator timed the outage afresh.
- **Fix:** Its length is part of the job's progress, and a successor probes at once and counts on. See [crash loops](../crash-loops.md).
- **Cost:** One optional field in the catalog.
- **Test:** `TestLongImportEndsOnceItsShardsHaveLostTheirMajority` in test/faults.
