# A published import exits with 1

**Found by** a tester (a model), as a lead with no script.

**Showed.** With `--json` into a full disk, the command exited with "failed for good" after its rows were published. A temporary failure gave 1 for 75, and a pipe with no reader killed the command.

**Cause.** The error of the write took the place of the job's outcome.

**Fix.** The exit code is the job's. A result that cannot be written is a warning on standard error.

**Cost.** A program that reads the JSON must notice by itself that there is none.

**Test.** `TestAnImportsExitCodeIsItsJobsThoughItsResultCannotBeWritten`.
