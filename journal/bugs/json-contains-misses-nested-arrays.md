# json-contains-misses-nested-arrays, json-text-ignores-case-on-one-side

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** JSON_CONTAINS did not look into inner arrays. `'paid' = doc->>'$.status'` ignored case, and its mirror did not.
- **Cause:** Candidates were matched only against cells of their own kind. Among constants the first collation won.
- **Fix:** What is no array is sought at any depth. Text from a document is utf8mb4_bin, which wins over the connection's.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/documents.txt) in test/sql. Also testdata/collations.txt.
