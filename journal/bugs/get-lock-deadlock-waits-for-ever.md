# get-lock-deadlock-waits-for-ever

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** Two connections waited for each other's lock for ever.
- **Cause:** The catalog knew holders, and no waiters.
- **Fix:** A waiter notes what it awaits on the locks that it holds. The request that would close a cycle gets 3058.
- **Cost:** Two catalog writes for a wait by a connection that holds a lock. The error comes after 0.2 s.
- **Test:** `TestDeadlockOfNamedLocksIsRefused` in test/sql.
