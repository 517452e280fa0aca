# rows-with-the-other-line-end-are-skipped-as-one-bad-row

- **Also:** cr-file-still-loads-no-row-under-line-end-or-a-dialect
- **Found by** a tester, which is a model, in its part "review".
- **Showed:** With `max_bad_rows = 1`, 500 rows that ended otherwise than the file's first line were skipped as one. With `line_end` or a dialect, a CR file went whole as its header.
- **Cause:** Only the file's own kind of line end was looked for in a bad row, and none in JSON Lines. Either option turned off the check of dropped lines.
- **Fix:** A bad row is cut at both kinds, and a bad line of JSON is searched for a next object. `line_end` vouches for a dropped line only if something follows it, and a dialect never does.
- **Cost:** Under `max_bad_rows`, each record is searched for line ends.
- **Test:** `TestRowsWithTheOtherLineEndAreNeverDropped` in test/sources.
