# large-json-double-is-stored-as-an-integer

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** '[1e16]' was read back as [10000000000000000], an UNSIGNED INTEGER.
- **Cause:** The stored text had no exponent.
- **Fix:** A DOUBLE past 2^53 is stored with one, by statements and imports. Stored rows stay as they are.
- **Cost:** A write copies a computed document's arrays and objects once more.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
