# A file took a unique value before the earlier file had freed it

**Found by** a tester (a model), part "features".

**Showed.** Sound files of an `'update'` pipeline failed with 1062.

**Cause.** Files took turns only if they shared a primary key. No file shows which values it frees.

**Fix.** If a table has another unique key, files under `'replace'` and `'update'` load one at a time.

**Cost.** Such a `'replace'` pipeline loads 25 one-row files a second in place of 379, on one node of a busy machine (one run each). Without another unique key it is as quick as before.

**Tests.** `TestAFileTakesTheUniqueValueThatTheOneBeforeFrees`.
