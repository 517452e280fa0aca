# skip-loaded-omits-a-night-that-left-the-staging-table

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** An undone night passed for loaded once the next had come through a staging table that DELETE had cleared.
- **Cause:** A copy takes over the files whose rows its source has deleted, so that expired nights do not come back.
- **Fix:** Files that an undone copy may have brought are in doubt if the source has changed since.
- **Cost:** They need `reload` or `mark_loaded`.
- **Test:** `TestAnUndoneNightDoesNotPassForLoadedWithTheNextOne` in test/sources.
