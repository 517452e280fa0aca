# found-rows-of-a-union-is-its-limit

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** FOUND_ROWS() was the LIMIT after a UNION, and left out an offset.
- **Cause:** Only a single SELECT with the option was counted.
- **Fix:** The statement's own LIMIT counts, by its first SELECT's option.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
