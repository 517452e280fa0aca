# One SELECT whose filter panicked killed the nodes

**Found by** a tester (a model), part "review".

**Showed** with INET6_ATON of a VARBINARY, past a scan's first page.

**Cause.** A long scan evaluated the condition on goroutines with no recover, as did much other work for users.

**Fix.** `goroutines.Group` and `goroutines.Recover` turn a panic into the work's error. In the packages that work for users, a test lists every other goroutine by name. The process still ends for a panic in Raft's apply, in the catalog and in batches of commits, whose state could be half changed.

**Test.** `TestAPanicFailsItsGroupAndStopsTheRest` and `TestWorkForUsersRecoversOnEveryGoroutine`.
