# Columns that a statement does not spell out took a node past its memory

**Found by** a tester (a model), part "clients".

**Showed** Thousands of stars, columns of JSON_TABLE, or added columns with long defaults took up to 1.5 GiB of 256 MiB.

**Cause.** Only the statement's text was counted.

**Fix.** The planner reserves memory for each column of a table or a star. The texts of one row of JSON_TABLE, and the values that one ALTER adds to a row, are bounded together.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
