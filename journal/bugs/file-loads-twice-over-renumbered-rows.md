# file-loads-twice-over-renumbered-rows

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** After an UPDATE of primary keys, `on_duplicate = 'replace'` put a loaded file over the rows that had taken its keys.
- **Cause:** A job that only replaced rows was never judged.
- **Fix:** It is refused if rows may have moved since the earlier load. The bug stays open in a table that can generate its key, where any INSERT … SELECT leaves the same note.
- **Cost:** Such a repair needs `reload`.
- **Test:** `TestAFileDoesNotReplaceTheRowsThatHaveTakenItsKeys` in test/sources.
