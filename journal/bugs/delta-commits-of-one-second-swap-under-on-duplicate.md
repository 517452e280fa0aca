# delta-commits-of-one-second-swap-under-on-duplicate

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** `on_duplicate = 'replace'` kept the row of the earlier of two commits in one second.
- **Cause:** Files were ordered by their times, and then by their random names.
- **Fix:** They are ordered by the versions that added them, which for the files of a checkpoint are looked up in the older commits. Once those have expired only times are left. Equal ones fail the import if a key comes twice.
- **Cost:** Under `on_duplicate` an import may read all the commits that the log still has.
- **Test:** `TestDeltaFilesOfOneSecondAreInTheOrderOfTheirCommits` in test/sources.
