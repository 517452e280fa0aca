# Deleted keys stayed in table files for good

**Found by:** a tester (a model), part "storage".

**Showed:** Some e-mail addresses of deleted rows were in a node's files long after `erase_deleted_seconds`.

**Cause:** A page that is rewritten in place keeps its last key as its name, and the run's head keeps its first and last. Only masks made a run due for a copy.

**Fix:** A run with rewritten pages is copied after the same time as a masked one. That time is kept in memory, and a restart ends it, so the runs of 0.6.0 are mended too.

**Cost:** Such runs are copied once in 17 days by default, and after a restart.

**Test:** `TestTheFirstAndLastKeysOfARunLeaveTheDiskInTime`.

**Later:** That test failed under load. A sweep forces a file's rewrite with a range-key deletion from its first key to its last. If Pebble had just compacted the file away, that marker was moved to the last level and quoted both keys for good. `rewriteSpan` now compacts such a marker at once, and a sweep finds those that were left. Test: `TestRewritingAFileThatIsGoneLeavesNoneOfItsKeys`. The keys [also stayed in the MANIFEST and logs](deleted-keys-stay-in-the-manifest-and-logs.md).
