# json-value-ignores-trailing-spaces

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** JSON_VALUE's 'b ' equalled 'b' in =, GROUP BY and COUNT(DISTINCT).
- **Cause:** An earlier fix of this release gave it utf8mb4_bin, which pads. MySQL's utf8mb4_0900_bin is the engine's default, which outside a column stood for the connection's collation.
- **Fix:** It has utf8mb4_0900_bin. A call that names that collation now means it, through aggregates and derived tables too.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
