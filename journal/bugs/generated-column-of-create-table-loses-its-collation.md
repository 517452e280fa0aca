# A generated column of CREATE TABLE lost its collation

**Found by:** a tester (a model) who reviewed the fix of unique-index-on-a-cast-ignores-the-sessions-collation.

**Showed:** It had other values than the same column of ALTER TABLE.

**Cause:** Only the columns of clauses were given theirs.

**Fix:** Those of CREATE TABLE are too.

**Cost:** A MODIFY that repeats a definition of 0.6.0 gives it the present connection's collation, and may so change its values.

**Test:** `TestEveryConnectionDefinesExpressionsThatWork`.
