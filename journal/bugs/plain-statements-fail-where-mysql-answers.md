# plain-statements-fail-where-mysql-answers

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** FLOOR of a wide product gave 1690, DEFAULT(a) and time_zone 'system' failed, a CHECK could hold SUM, an upsert of JSON 1.0 over 1 counted as a change, and INSTR missed a combining mark.
- **Cause:** Each its own.
- **Fix:** FLOOR counts a product's digits. DEFAULT and the clock are ours. A CHECK refuses aggregates. An upsert compares documents by value, as MySQL's does, though its UPDATE does not. INSTR passes over a character that is cut.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql. Also syntax.txt, documents.txt and other-functions.txt.
