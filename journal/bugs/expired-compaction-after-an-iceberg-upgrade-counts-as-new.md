# An expired compaction after an Iceberg table's upgrade counted as new

**Found by** a tester (a model), who tried [the fix](expired-rewrite-counts-as-new-under-on-duplicate.md).

**Showed** as a stale price that won under `on_duplicate`.

**Cause.** The sequence number 1 passed for a table's first commit. After an upgrade from format version 1 it is only the first since.

**Fix.** It is doubted like any other. Looking for files with the number 0 would miss a compaction that had rewritten them all.

**Cost.** Different rows of one key in an expired first commit are refused too.

**Test.** `TestTheFirstSequenceNumberMayBeThatOfACompaction`.
