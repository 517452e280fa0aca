# A tried DELETE that gave way ignored lock_wait_timeout

- **Found by:** a tester (a model), part "core".
- **Showed:** It waited 115 s for a build, with a limit of 2 s.
- **Cause:** [An earlier fix](tried-delete-that-gives-way-still-removes-the-import.md) lifted its brief limit, and the job knew no other.
- **Fix:** From cluster version 6 on, a tried job also stores the session's limit.
- **Cost:** One field of a job's statement.
- **Test:** `TestATriedDeletionThatGivesWayKeepsToLockWaitTimeout` in test/fence/builds_test.go.
