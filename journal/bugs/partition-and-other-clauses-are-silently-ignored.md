# partition-and-other-clauses-are-silently-ignored, set-var-hint-is-ignored, union-order-by-uses-uncorrected-operators

- **Found by** a tester, which is a model, in its part "writes" and "queries".
- **Showed:** DELETE … PARTITION (p) emptied the table. NOT ENFORCED, INVISIBLE and SET_VAR did nothing. A UNION's ORDER BY used the engine's operators.
- **Cause:** Nothing checked that all of a tree was used, and the parser's Walk skips clauses.
- **Fix:** See [the whole tree](../whole-tree.md).
- **Cost:** One more walk of each statement.
- **Test:** `TestEveryFieldIsVisitedAndHeededOrRefused` in sqlexpr; `TestClausesThatWouldBeIgnoredAreRefused` and `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql.
