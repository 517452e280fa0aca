# column-named-with-at-sign-reads-as-a-variable

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** DELETE … WHERE `` `@timestamp` `` IS NULL emptied the table.
- **Cause:** The parser forgets a name's quotes, and all that began with @ was a variable.
- **Fix:** The tokens tell which names were quoted, and `IsVariable` is the one test. A job's condition keeps the quotes. Refusing such columns would have stranded tables that have them.
- **Cost:** A statement that names both the column and the variable gets 1235.
- **Test:** `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql, and `TestJobsReadTheirConditionAsStatementsDo`.
