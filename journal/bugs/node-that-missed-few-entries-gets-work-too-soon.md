# A node that missed few entries gets work too soon

**Found by** a checker (a model), with `test/promises` on 96 shards.

**Showed.** A zone returned during its rebuild, and a backup that was sent to it was aborted as stalled. That was seen once, so the link to this cause is inferred.

**Cause.** A node said that it was catching up only if one of its logs was 256 entries behind.

**Fix.** It also says so while a replica from before its restart has yet to apply what its leader had committed when they first met, if that lasts a second.
A first try counted every replica that was not yet trusted. On a crowded machine the nodes of a new cluster were then called slow, and lost their jobs.

**Cost.** A restarted node gets work a little later.

**Test.** `TestANodeThatMissedFewEntriesIsCatchingUpUntilItHasAppliedThem`, which was an expected failure.
