# A node that missed few entries gets work too soon

**Found by** a checker (a model), with `test/promises` on 96 shards.

**Showed.** A zone returned during its rebuild, and a backup that was sent to it was aborted as stalled. That was seen once, so the link to this cause is inferred.

**Cause.** A node said that it was catching up only if one of its logs was 256 entries behind.

**Fix.** It also says so while a restarted replica has yet to apply what it missed, if that lasts a second.

**Cost.** Such a node gets work and leads a little later.

**Test.** `TestANodeThatMissedFewEntriesIsCatchingUpUntilItHasAppliedThem`.
