# Work that was held counted as slow

**Found by** CI, where `TestHeldUnitsRunOnceUnlessTheyThenHang` failed now and then.

**Showed** as a second attempt at a unit that had only been waiting, in 71 of 500 runs.

**Cause.** The scheduler's `select` could take a result before the close of `Held` that had allowed it. It then took the wait for the time that a unit needs.

**Fix.** It looks at `Held` before it settles any result. The test then passed 2,000 runs. There is no cost.

**Test.** The same test, unchanged.
