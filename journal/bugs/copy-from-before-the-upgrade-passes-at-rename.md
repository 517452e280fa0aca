# copy-from-before-the-upgrade-passes-at-rename

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** A copy that 0.5.0 made took its source's name, and a later write was dropped.
- **Cause:** 0.5.0 kept no lineage.
- **Fix:** A RENAME of an older table looks for the copy's job in the history, and is refused if there is one. A copy whose job has left the history cannot be known.
- **Cost:** Such a RENAME needs a new copy, or `allow_stale_copy`.
- **Test:** `TestACopyOfWhichOnlyItsJobTellsIsInDoubt` in fence.
