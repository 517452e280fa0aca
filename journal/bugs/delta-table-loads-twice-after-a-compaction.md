# delta-table-loads-twice-after-a-compaction

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** A Delta table loaded a second time once OPTIMIZE had run.
- **Cause:** Only its data files were recorded.
- **Fix:** The table's folder is recorded too, however its URL is spelled, and is judged like a file.
- **Cost:** A lake that is overwritten with new rows needs `reload` if the target generates its key.
- **Test:** `TestACompactedLakeIsNotLoadedTwice` in test/sources.
