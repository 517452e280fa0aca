# takeover-restarts-a-jobs-lock-wait

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** An import with a `lock_wait_timeout` of 20 s, whose node restarted after 15 s, still waited at 27 s, and then loaded.
- **Cause:** Each coordinator counted from its own start.
- **Fix:** The wait counts from the time in the job's ticket.
- **Cost:** After a takeover the limit is off by the difference between the two nodes' clocks.
- **Test:** `TestTakeoverDoesNotRestartALockWait` in internal/cluster/catalog.
