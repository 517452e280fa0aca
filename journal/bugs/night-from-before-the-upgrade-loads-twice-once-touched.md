# night-from-before-the-upgrade-loads-twice-once-touched

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** A local file that 0.5.0 had loaded was loaded again after `touch`.
- **Cause:** 0.5.0 knew it by name and time, and nothing renewed that record.
- **Fix:** `skip_loaded` records the bytes of the files that it skips. Until `mark_loaded` has run, an unknown local file is refused if its name lies among an old job's and no key would notice.
- **Cost:** In such a table each skipped file is read once more.
- **Test:** `TestATouchDoesNotHideAFileOfAnEarlierRelease` in test/sources.
