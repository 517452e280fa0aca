# Two goroutines shared a job's fleet

**Found by** CI, after 24e188eb.

**Showed** as a coordinator that died of "concurrent map read and map write".

**Cause.** That commit moved the hashing of files' heads under the claim, where it ran beside the reading ahead. Both scheduled through one `Fleet`, which is for one goroutine.

**Fix.** While a job reads ahead, its hashing has a fork of the fleet.

**Test.** `TestImportOutlivesARollingRestartOf24Nodes`, with `BULKHEAD_RACE=1`. Without that it fails only by chance.
