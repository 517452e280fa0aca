# quoted-variable-is-null

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** `@'a'` was NULL, and so was a variable that ``SELECT … INTO @`a` `` had set.
- **Cause:** The engine's parser took the first for a variable without a name and an alias. INTO kept the backticks in the name.
- **Fix:** `Respell` gives the name backticks, and INTO drops them. A quote or backslash inside such a name gives 1235.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
