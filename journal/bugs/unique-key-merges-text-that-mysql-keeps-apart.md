# unique-key-merges-text-that-mysql-keeps-apart (open)

- **Found by** a tester, which is a model, in its part "writes".
- **Shows:** Under `utf8mb4_unicode_ci` and `utf8mb4_0900_ai_ci`, about 20 characters equal their decompositions. An INSERT gets 1062, and a REPLACE removes the other row.
- **Cause:** Every character whose compatibility decomposition has several letters is expanded. MySQL leaves these few alone.
- **Why it is open:** [Stored keys come from those weights](../answers-left-open.md). No fix has been built.
- **Test:** `TestUniqueKeyKeepsApartWhatMySQLDoes` in test/sql, expected to fail.
