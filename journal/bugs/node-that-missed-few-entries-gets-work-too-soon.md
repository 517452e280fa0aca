# A node that missed few entries gets work too soon

**Found by** a checker (a model), with `test/promises` on 96 shards.

**Showed.** A zone returned during its rebuild, and a backup that was sent to it was aborted as stalled. That was seen once, so the link to this cause is inferred.

**Cause.** A node said that it was catching up only if one of its logs was 256 entries behind.

**Open.** We had it say so while any restarted replica had yet to apply what it missed, and undid that. On a crowded machine the nodes of a new cluster were then called slow, and lost their jobs.

**Test.** `TestANodeThatMissedFewEntriesIsCatchingUpUntilItHasAppliedThem`, expected to fail.
