# Long computed values take any memory

**Found by** a tester (a model), part "clients". Script: `long-values-take-any-memory`.

**Showed.** User variables, an UPDATE to a long value, and a row of many long values take a node to gigabytes.

**Cause.** Batches were sized by the rows as they are read, the engine evaluated all rows of VALUES first, and nothing counted a function's result, a variable, or the writes that savepoints keep.

**Fix.** A call counts a result of 16 KiB or more until its parent has used it, and REPEAT and its kin count before they build. That covers lists, arguments and sort keys alike.
VALUES is read row by row, a batch is sized by what it holds, and variables and savepoints are in the session's account.

**Cost.** Such statements get 1038. A connection's variables take from the memory of the node's statements until it closes.

**Test.** `TestLongValuesAreCounted`, and `TestLongValuesAreCountedOnlyWhileTheyAreKept` for what must go on working.
