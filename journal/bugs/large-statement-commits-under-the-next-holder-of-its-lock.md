# A large UPDATE took effect under the next holder of its named lock

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** A client died during a guarded UPDATE, a second took the lock and ran it too, and all prices were multiplied twice.
- **Cause:** A lock that was freed with its connection left no holder, and only the jobs of a known holder were ended.
- **Fix:** Whoever takes a lock ends every job that is awaited under another token of that name.
- **Cost:** Such a job does not outlast its connection once another takes the lock.
- **Test:** `TestAJobEndsWhenTheLockOfItsLostConnectionIsTaken` in test/corrections/rivals_test.go.
