# A duplicate without IGNORE was only half a lock

**Found by** a tester (a model), part "history".

**Showed** as a COMMIT that succeeded where the manual promises 1213.

**Cause.** That of [reads after a 1062](reads-after-a-1062-are-not-locking.md), which another tester found at the same time.

**Fix.** The same.

**Test.** The same.
