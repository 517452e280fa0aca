# binary-keyword-is-ignored, collate-on-a-constant-is-dropped, in-and-like-ignore-the-connections-collation, group-concat-takes-its-sort-keys-collation

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** `= BINARY 'abc'` matched 'ABC', also in a DELETE. COLLATE was lost after an introducer, in a list and in one bound. IN and LIKE disagreed with = on DAYNAME. GROUP_CONCAT took its sort key's collation.
- **Cause:** Each operator worked out a collation in its own way, and a cast of a constant ranked as a constant.
- **Fix:** `coercibility` is the one merge. IN and BETWEEN settle one collation for all their operands, and LIKE carries its own to the nodes. Text with no collation of its own has the connection's, and the bytes of a cast or a variable outrank a column.
- **Cost:** Grouping by DATE_FORMAT and the like makes sort keys on a connection that ignores case. A range against BINARY on such a column scans; equality keeps its index.
- **Test:** `TestAnswersAsMySQL` (testdata/collations.txt) in test/sql.
