# A renumbered Parquet file passes for new after a migration

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A table with a key has renumbered or expired a file's rows, and gained or lost one of its columns. The file comes again with other bytes and another name.

**Cause.** Only tables that generate their keys [mark a file by single columns](grown-file-under-another-set-loads-twice.md).

**Fix.** Open, though it can be detected. In a table with a key, all of a night's files may number their rows from 1, and would then contend for the same two marks. I did not measure that.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
