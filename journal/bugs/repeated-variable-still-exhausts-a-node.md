# A repeated variable still exhausted a node, by a lookup or EXECUTE

**Found by** a tester (a model) who tried to break the fix of [the first case](repeated-variable-lets-any-account-exhaust-a-nodes-memory.md).

**Showed** as 1.5 GiB on a node of 256 MiB, for 300 mentions of 1 MB.

**Cause.** Each path that copies a constant had its own bound, or none.

**Fix.** One check, before any statement is planned, sums the repeated mentions of variables.

**Cost.** A statement whose repeated mentions pass a quarter of the statements' memory gets 1038, even on a path that would have copied nothing.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
