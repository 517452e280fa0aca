# UPDATE and DELETE read without SELECT

**Found by** a tester (a model), part "clients". Script: `update-reads-without-select`.

**Showed.** A joined UPDATE copied values out of a table that the user could not read, and WHERE told them by its count. A joined write also wanted the right to change tables that it only read.

**Cause.** Each table was checked for the one privilege that the parser put on the statement.

**Fix.** The planner checks what a write changes and what it reads (`planner/access.go`). A DELETE job checks its condition the same way.

**Test.** `TestWritesNeedSelectForWhatTheyRead`, `TestDeleteJobNeedsSelectForItsCondition`.
