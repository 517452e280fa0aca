# Going to five replicas let one zone stop shards

**Found by:** a tester (a model), part "core".

**Showed:** A shard with one of its two new copies had four voters, two of them in one zone.

**Cause:** Each learner was promoted as soon as it had caught up.

**Fix:** The fourth waits until the fifth can follow at once. The two promotions are still separate entries, so a shard has four voters for about a tick, where it had them for as long as a copy takes.

**Cost:** None.

**Test:** `TestAFourthVoterWaitsUntilTheFifthCanFollow`.
