# text-of-a-subquery-is-compared-as-a-double

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** `id = (SELECT '9007199254740993')` on a BIGINT also matched …992.
- **Cause:** Only a constant is fitted to the column, and the subquery hid it.
- **Fix:** The planner puts a string constant in the place of a subquery that is no more than that.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/hexadecimal.txt) in test/sql.
