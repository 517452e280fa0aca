# A late copy of a refused GET_LOCK takes the lock

**Found by** a tester (a model), part "review".

**Showed** By reading, and then with a relay in a test: GET_LOCK(name, 0) gave 0, and the lock later came to be held in that connection's name, with nobody to release it.

**Cause.** A write that was sent to two metas could lose at one and arrive late at the other, once the lock was free again, and the elected meta had changed or forgotten the winner. Only a request that had queued was withdrawn.

**Fix.** A request that does not get the lock is withdrawn if any of its tries wrote.

**Test.** `TestALateCopyOfARefusedTryTakesNoLock`.
