# The loss of added shards condemned a table that had no row there

**Found by:** a tester (a model), part "operator".

**Showed:** `accept-loss` listed the table and all its jobs, and then refused its labels.

**Cause:** Every table was given all lost shards, and its loads were missing from those on which it never lay.

**Fix:** A table counts only the lost shards that it lies on.

**Cost:** None.

**Test:** `TestATableLosesNothingOnShardsThatItDoesNotLieOn`.
