# `bulkhead undo abc` exited with 1

**Found by** a developer (a model).

**Showed** as the code of a failed job, where other wrong usage gives 2.

**Cause.** The error was not marked as one of usage.

**Fix.** It is.

**Cost.** None.

**Test.** `TestExitCodesTellFinalFromRetryable`.
