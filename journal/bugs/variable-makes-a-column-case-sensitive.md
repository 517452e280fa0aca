# variable-makes-a-column-case-sensitive, date-in-a-variable-gains-a-time

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** `email = @email` compared bytes, and `SET @day = LAST_DAY(…)` gained a time of day.
- **Cause:** The engine guesses a variable's type from its Go value.
- **Fix:** SET and INTO convert by `AsVariable`: text keeps its collation, and a time, an ENUM or JSON becomes text.
- **Cost:** As in MySQL, a variable and a column with two collations that ignore case give 1267.
- **Test:** `TestAnswersAsMySQL` (testdata/collations.txt) in test/sql.
