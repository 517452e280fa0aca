# date-variable-cannot-be-compared-with-a-column

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** After `SET @d = DATE '2027-01-05'`, comparing a general_ci column with @d gave 1267.
- **Cause:** The variable had the connection's collation, at a column's rank.
- **Fix:** It is latin1, as in MySQL, and so yields to any column.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
