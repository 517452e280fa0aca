# night-loads-twice-through-staging-after-a-dump

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A table from a dump took through a staging table a file that it would have refused.
- **Cause:** Only imports of files asked whether the history has a gap.
- **Fix:** A copy that brings files asks too.
- **Cost:** Such a pipeline needs `mark_loaded` once after a dump.
- **Test:** `TestATableFromADumpTakesNoUnknownFileThroughAStagingTable` in test/sources.
