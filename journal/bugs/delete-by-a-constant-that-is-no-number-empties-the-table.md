# delete-by-a-constant-that-is-no-number-empties-the-table

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** `DELETE … WHERE id <> 'undefined'` and `due > 2027-01-05` removed every row. MySQL gives 1292.
- **Cause:** The constant was converted while planning, without the warning on which a write fails.
- **Fix:** Such a constant is converted for each row. Empty text as an integer warns too.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
