# A pipeline of files with no header swapped values

**Found by** a tester (a model), part "features", as a lead.

**Showed.** After ALTER TABLE … MODIFY … FIRST, two columns got each other's values.

**Cause.** The statement was read again for the changed table, whose order stood in for the column list.

**Fix.** CREATE PIPELINE stores that order as the list.

**Cost.** To fill a new column, or after a column is renamed, the pipeline needs CREATE OR REPLACE.

**Tests.** `TestFilesWithNoHeaderKeepTheirColumnsWhenOneIsMoved`.
