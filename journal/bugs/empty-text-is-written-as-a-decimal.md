# empty-text-is-written-as-a-decimal

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** `CAST('' AS DECIMAL)` in a write stored 0. MySQL gives 1292.
- **Cause:** Only an integer warned of text without digits.
- **Fix:** A DECIMAL does too.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
