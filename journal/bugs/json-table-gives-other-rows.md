# json-table-gives-other-rows

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** JSON_TABLE lost or multiplied rows with wildcards, ranges and sibling NESTED PATHs.
- **Cause:** It was the engine's, with another path library.
- **Fix:** Our own, on JSON_EXTRACT's paths (sqlexpr/json_table.go).
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/documents.txt) in test/sql.
