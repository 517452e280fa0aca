# grouped-batch-loads-a-file-twice-beside-an-update-of-its-keys

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** A repeated batch succeeded if an UPDATE moved its keys while it waited for its group.
- **Cause:** A member of a group was judged before its keys were checked.
- **Fix:** Only new files join a group. A known one loads alone, and is judged after that check.
- **Cost:** A repeated batch is not grouped.
- **Test:** `TestAVerdictOnFilesOutlastsNoWait` in test/sources.
