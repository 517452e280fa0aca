# `on_duplicate` took a lake's compacted rows for new ones

**Found by** a developer (a model), while reading the order of Delta's files.

**Showed** as a stale price under `on_duplicate = 'replace'`, once a compaction had moved the stale row to a new file.

**Cause.** Rows had the age of their file. A rewrite mixes rows of several commits, and nothing records which was which.

**Fix.** The order counts as open up to the last file that a commit may have rewritten, in Delta and Iceberg. The draft's tasks part there, and its build refuses a choice between two different rows from before that point. Refusing every duplicate of such a table was rejected: a correction that is appended after a compaction has one right answer.

**Cost.** Some imports that were right by luck are refused. It waits for `upgrade finish`. Expired commits are only counted, so a rewrite among them can still pass unseen if others left many files. Doubting all of them would refuse every old table that was only appended to.

**Test.** `TestOnDuplicateDoesNotTakeRewrittenRowsForNewOnes`, `TestAnIcebergCompactionLeavesTheOrderOpenUpToItsFiles`.
