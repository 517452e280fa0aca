# undone-copy-passes-for-fresh-at-rename

- **Found by** a tester, which is a model, in its part "backup".
- **Showed:** After UNDO of a copy, the table took its source's name.
- **Cause:** The undo left the copy's lineage as it was.
- **Fix:** It puts the sources in doubt, and a RENAME in doubt is refused.
- **Cost:** Such a RENAME needs a new copy, or `allow_stale_copy`.
- **Test:** `TestARenameThatCannotTellIsRefused` in test/sources.
