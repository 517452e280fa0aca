# values-in-a-subquery-of-an-upsert-is-null

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** VALUES(id) in a subquery of ON DUPLICATE KEY UPDATE was NULL.
- **Cause:** Only the innermost scope was asked for the inserted row.
- **Fix:** The outer ones are too. If the subquery's own table has that column, the value stays NULL, as MySQL 8.4.2 showed.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql.
