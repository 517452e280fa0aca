# A repeated DROP BACKUPS broke a later backup

**Found by:** a tester (a model), part "backup".

**Showed:** After an interrupted DROP BACKUPS, the same statement removed the full backup that a newer one needed.

**Cause:** It followed the manifests, so one missing manifest cut the chain.

**Fix:** At a gap it goes by the tables' records, which name every file that a restore reads.

**Cost:** None.

**Test:** `TestADropKeepsWhatIsNeededBeyondAGap`.
