# A pipeline showed files as loaded that it had never applied

**Found by** a tester (a model), part "features".

**Showed.** Of two pipelines with different SETs, one stored nothing. Nor did one that was to fill a new column from files which had been imported without it.

**Cause.** The ledger knew a load's WHERE, but not what else it had taken of the file.

**Fix.** Each load records a hash of its SET, its fields and whether it skipped duplicates. A pipeline fails a file that was loaded in another shape. Files that were marked count as loaded. For those of earlier releases, see [the next bug](pipeline-takes-an-old-file-for-loaded-whatever-its-columns.md).

**Cost.** About 20 bytes for each file in the ledger.

**Tests.** `TestAFileThatAnotherImportTookLessOfIsNotCalledLoaded`.
