# migration-applies-after-its-named-lock-was-lost

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A waiting RENAME gave OK after its paused node had lost a GET_LOCK to a second deployer, whose own RENAME then undid the swap.
- **Cause:** Locks were checked at a statement's start and at a commit, but not by the catalog write of a migration or a job.
- **Fix:** The write that applies a migration, submits a job, creates a table or database, or changes accounts or settings checks the connection's locks. The write that takes a lock from a lapsed holder aborts the jobs that the holder awaits.
  A check at publication would not do: a job outlives its connection, and so its locks. A detached job goes on, as does one whose connection ended with its node's restart.
- **Cost:** Such a job must be run again. A job's record has two more optional fields.
- **Test:** `TestChangeDoesNotOutliveItsNamedLock` and `TestJobOutlivesALockThatItsClientDidNotWaitUnder` in test/migrate.
