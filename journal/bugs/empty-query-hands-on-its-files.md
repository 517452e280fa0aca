# A query with no rows handed on its files

**Found by** a tester, which was a model, on real processes.

**Showed.** A nightly table was made by `CREATE TABLE fresh AS SELECT * FROM t LIMIT 0`, and swapped in. From the second night on it refused `skip_loaded`. 0.8.0 loads the files.

**Cause.** The statement noted its donors before it had read a row (04933c38).

**Fix.** It notes them just before its first row.

**Cost.** None. A plain INSERT … SELECT that is so large a scan that it runs as a job still notes them first, and so does [one that is rolled back](rolled-back-query-hands-on-its-files.md).

**Test.** `TestAQueryThatGaveNoRowHandsOnNoFile`.
