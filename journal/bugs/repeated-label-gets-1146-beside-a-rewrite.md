# A repeated label got 1146 while its table was rewritten

**Found by** a tester (a model), part "history".

**Showed** Once in 23,684 recorded requests, a labelled import that had succeeded was sent again and told that its table was dropped.

**Cause.** Our own fix. The check that a label's files are still those that the table had reads the history under no claim, by the id that the statement had found. A rewrite gives the table a new id.

**Fix.** A check that fails is made again if the name has passed to another table.

**Test.** `TestALabelAttachesWhileItsTableIsRewritten`.
