# A compaction by overwriting kept a stale row

**Found by** a tester (a model), who tried [the fix for compacted rows](on-duplicate-takes-compacted-rows-for-new-ones.md).

**Showed** as the older price under `on_duplicate = 'replace'`.

**Cause.** Any commit that called itself a WRITE counted as new data.

**Fix.** One with `dataChange` false is a rewrite.

**Cost.** None.

**Test.** `TestOnDuplicateDoesNotTakeRewrittenRowsForNewOnes`.
