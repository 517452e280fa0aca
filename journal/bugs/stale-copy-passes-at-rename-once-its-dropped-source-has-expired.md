# stale-copy-passes-at-rename-once-its-dropped-source-has-expired

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** An outdated copy took its source's name once the dropped source was no longer kept.
- **Cause:** `ChangedSince` answered no for a table that it could not find.
- **Fix:** It answers that the table may have changed.
- **Cost:** Such a RENAME needs a new copy, or `allow_stale_copy`.
- **Test:** `TestATableThatIsNoLongerKeptMayHaveChanged` in test/sources.
