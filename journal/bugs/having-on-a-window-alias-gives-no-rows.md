# having-on-a-window-alias-gives-no-rows

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** HAVING on a window function's alias gave no rows.
- **Cause:** It read a slot that is filled later.
- **Fix:** 3594, as in MySQL.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
