# LOAD DATA with SET shifted a short first row

**Found by** a tester (a model), part "connectors".

**Showed** as values in other columns, and under IGNORE as the loss of every complete row.

**Cause.** Any file with no header could leave out the columns that SET fills, and its first row decided.

**Fix.** LOAD DATA and a column list allow no such file. Elsewhere most of the first rows decide, and a tie is refused.

**Cost.** None.

**Test.** `TestLoadDataGivesTheSameRowsAsAJobAndInATransaction`, `TestSetAndWhereReadAnyFile`.
