# UNDO told any account of others' jobs and tables

**Found by:** a tester (a model), part "access".

**Showed:** Its refusals gave an account with no grant each job's table, kind or state.

**Cause:** The job was looked up before any privilege was asked for, and the lookup's error was passed on.

**Fix:** A refusal gives its reason only to the job's owner, to an account that may load its table, or with PROCESS.

**Cost:** None.

**Test:** `TestUndoTellsAStrangerNothingOfAJob`.
