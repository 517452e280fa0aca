# sum-distinct-of-text-counts-a-number-twice

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** SUM(DISTINCT) added both '10.5' and '10.50'.
- **Cause:** The keys were made before the conversion.
- **Fix:** They are made after it.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
