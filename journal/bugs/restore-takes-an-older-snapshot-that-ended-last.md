# RESTORE took an older snapshot that had ended last

**Found by:** a tester (a model).

**Showed:** Of two backups that overlapped, RESTORE took the one that began first, and lacked rows that the other had.

**Cause:** It took the highest id, and ids are given at a backup's end.

**Fix:** It takes a backup that is later than that one both by its time and by its snapshot. Either alone would be misled, by a wrong clock or by another cluster's backups.

**Cost:** A restore reads every manifest of the folder.

**Test:** `TestARestoreTakesTheLatestSnapshotThoughAnEarlierOneEndedLast`.
