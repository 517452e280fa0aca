# One crash lets two imports publish one unique value

**Found by:** a tester (a model), part "night".

**Showed:** Two imports with one unique value both succeeded, after one crash.

**Cause:** The second check of keys took its shards from the tasks' results, which a lost reader erases.

**Fix:** It goes by the shards that staged files, and must see every staged row.

**Cost:** None.

**Test:** `TestTheSecondCheckOfKeysSeesEveryStagedRow`.
