# An import that skipped duplicates wrote more files than its bound

**Found by** a tester (a model), part "history".

**Showed** as 24 `output_files` against a `file_bound` of 16. The rows were right.

**Cause.** The bound left out the files in which a draft sets aside the rows whose keys are stored.

**Fix.** It counts them.

**Test.** `TestTheBoundOnFilesCoversThoseSetAside`.
