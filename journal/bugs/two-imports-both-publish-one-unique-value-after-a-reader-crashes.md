# Two imports both publish one unique value after a reader crashes

**Found by:** a tester (a model), part "fence".

**Showed:** Two imports with one unique value both succeeded, after stalled copies and a crash.

**Cause:** The second check of keys took its shards from the tasks' results, which a lost reader erases.

**Fix:** It goes by the shards that staged files, and must see every staged row.

**Cost:** None.

**Test:** `TestTheSecondCheckOfKeysSeesEveryStagedRow`.
