# float-in-a-text-column-gets-a-binary-tail

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** A FLOAT 0.1 that was copied to a TEXT or BLOB stored 0.10000000149011612. MySQL and 0.4.0's UPDATE store 0.1.
- **Cause:** Every string column got the DOUBLE's digits, as MySQL's CHAR and VARCHAR do.
- **Fix:** TEXT and BLOB get what the FLOAT prints as.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
