# A common table of sums of DOUBLEs differed between its uses

**Found by:** a tester (a model), part "queries".

**Showed:** `WHERE kg = (SELECT MAX(kg) FROM totals)` found no row, and one sum differed from run to run.

**Cause:** The nodes gave a join's rows in any order. Only a common table with a LIMIT or a window was kept for its second use.

**Fix:** The joined rows are sorted by their primary keys before DOUBLEs are added. Every common table that depends on the order of rows is kept. See [ties](../ties.md).

**Cost:** That sort. A kept table's rows pass through the client's node, and may go to its disk.

**Test:** `TestASumOfDoublesOverAJoinRepeats`, `TestACommonTableOfListsIsTheSameInEachUse`.
