# binary-literal-is-another-number-in-a-filter

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** `WHERE v + _binary'5' = 10` found nothing.
- **Cause:** A node built any constant of bytes with the type that marks a hexadecimal one.
- **Fix:** It builds plain bytes. The gateway has already made numbers of hexadecimal constants.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/collations.txt) in test/sql.
