# Import that plans again crashes every node

**Found by:** a tester (a model), part "access".

**Showed:** A SET that was compiled again crashed node after node.

**Cause:** The coordinator's goroutine had no recover.

**Fix:** A panic there fails the job.

**Cost:** None.

**Test:** `TestAPanicInPlanningFailsOnlyItsJob`.
