# between-compares-one-bound-as-text

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** Text BETWEEN a DATE and text compared one bound as text.
- **Cause:** Each pair chose its own kind.
- **Fix:** With a date among them, all three compare as dates.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql.
