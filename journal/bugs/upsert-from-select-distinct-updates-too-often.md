# upsert-from-select-distinct-updates-too-often

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** An upsert from SELECT DISTINCT ran once for each source row, if it named a column that was not selected.
- **Cause:** That column joined the outputs that DISTINCT compares.
- **Fix:** It is carried along, and not compared.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
