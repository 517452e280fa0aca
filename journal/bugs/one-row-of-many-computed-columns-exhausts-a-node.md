# One row of many computed columns exhausted a node

**Found by** a tester (a model), part "access".

**Showed** as 2.8 GiB for a row with 200 values of 4 MB, by SET or by generated columns.

**Cause.** A row's length was judged only once all its values had been made.

**Fix.** It is summed as they are made, and the row fails with 1118 at 16 MiB.

**Cost.** An older row whose added columns pass that limit together can be read only a few columns at a time.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
