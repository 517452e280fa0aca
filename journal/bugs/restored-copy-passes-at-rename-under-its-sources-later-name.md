# restored-copy-passes-at-rename-under-its-sources-later-name

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A restored, outdated copy took the name that its source had got after the copy.
- **Cause:** A restore kept only the source's first name.
- **Fix:** It keeps its identity too.
- **Cost:** A field in tables, from cluster version 6.
- **Test:** `TestARestoredCopyKnowsItsSourceUnderALaterName` in test/sources.
