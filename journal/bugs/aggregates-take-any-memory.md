# Aggregates took any memory

**Found by** a tester (a model), part "clients". Script: `aggregates-take-any-memory`.

**Showed.** MAX of long values, GROUP_CONCAT and the JSON aggregates took a node to gigabytes, with no 1038.

**Cause.** A group was charged 128 bytes for each aggregate, whatever that came to keep.

**Fix.** A group is charged after each row. A grouping that outgrows the memory takes more passes if it can, and otherwise gets 1038.

**Test.** `TestWhatGrowsWithAStatementsRowsIsCounted`.
