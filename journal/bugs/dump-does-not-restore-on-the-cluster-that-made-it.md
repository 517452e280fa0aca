# A dump does not restore on the cluster that made it

**Found by** a tester (a model), part "operator". Script: `dump-does-not-restore-on-the-cluster-that-made-it`.

**Showed.** An INSERT of 1 MB of short rows gets 1038 on 256 MiB nodes, and a row near the limit gets 1153.

**Cause.** Each row and index entry costs 450 bytes of the budget. The limits on a row and on a statement are set apart.

**Open.** No fix has been tried yet.

**Test.** `TestADumpsInsertOfShortRowsFits`, expected to fail.
