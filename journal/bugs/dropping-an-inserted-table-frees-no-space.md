# dropping-an-inserted-table-frees-no-space

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** DROP TABLE freed next to nothing if another table shared its files. dropped-table-keeps-its-space-on-a-copied-replica is the same, for files that came as a snapshot.
- **Cause:** An excise leaves a view of the old file, which stays whole while one key lives. Only new writes set off a compaction.
- **Fix:** Reclaim rewrites what is left of a file that is mostly dead. A manual compaction alone only moves such a file, so a deletion of range keys, of which the store has none, is laid over it first.
- **Cost:** Background compactions of at most four times the space that they free.
- **Test:** `TestDroppedIndexGivesBackAFileThatItShares` in shard.
