# double-slash-drops-the-rest-of-the-line, commented-out-statement-runs-after-create-index, replace-where-drops-the-backslash-of-a-like

- **Found by** a tester, which is a model, in its part "apps" and "clients".
- **Showed:** `total // 2 WHERE …` lost its WHERE. A DROP TABLE in a comment after CREATE INDEX ran. IMPORT dropped the backslash of `\_`.
- **Cause:** Patterns over the raw text stood in for a tokenizer, and Bulkhead's own statements were read before them.
- **Fix:** One lexer with MySQL's rules (sqlexpr/lexer.go) respells a statement before any parser sees it, and finds an index's hints among its own tokens.
- **Cost:** `//` comments give 1064, as in MySQL.
- **Test:** `TestCommentsAreNeverRun`, `TestJobsReadTheirConditionAsStatementsDo` and `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql.
