# restored-outdated-copy-passes-at-rename

- **Found by** a tester, which is a model, in its part "backup".
- **Showed:** After a restore, an outdated copy took its source's name.
- **Cause:** A restore cleared the lineage.
- **Fix:** It keeps the sources' names, in doubt.
- **Cost:** Such a RENAME needs a new copy, or `allow_stale_copy`.
- **Test:** `TestARenameThatCannotTellIsRefused` in test/sources.
