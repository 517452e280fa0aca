# A file took a unique value before the earlier file had freed it

**Found by** a tester (a model), part "features".

**Showed.** Sound files of an `'update'` pipeline failed with 1062.

**Cause.** Files took turns only if they shared a primary key. No file shows which values it frees.

**Fix.** If a table has another unique key, files under `'replace'` and `'update'` load one at a time.

**Cost.** Such a `'replace'` pipeline loads only a few files a second.

**Tests.** `TestAFileTakesTheUniqueValueThatTheOneBeforeFrees`.
