# SEND takes any number of tables

**Found by** a tester (a model), on 0.8.0.

**Showed.** Every node keeps the names of a SEND's ticket in memory, so one account could take all of them past `--memory`.

**Cause.** Only the import was limited to 16 tables.

**Fix.** SEND has the same limit.

**Test.** `TestSendTakesNoMoreTablesThanAnImportCanHave`.
