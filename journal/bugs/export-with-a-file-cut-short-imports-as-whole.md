# An export with a file cut short imported as whole

**Found by:** a tester (a model), part "operator".

**Showed:** After one of its files was emptied, the import succeeded without those rows.

**Cause:** The list in `_SUCCESS` had only names.

**Fix:** It has sizes. A compressed or Parquet file is refused only if it is empty, since a late attempt may pack the same rows to another size, and its reader notices any other cut.

**Cost:** A file that was made shorter by hand needs an empty `_SUCCESS`.

**Test:** `TestAnExportWithAFileCutShortDoesNotImport`.
