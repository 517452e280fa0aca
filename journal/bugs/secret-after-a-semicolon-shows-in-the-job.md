# A secret after a semicolon showed in the job

**Found by** a tester (a model), part "leads". Script: `secret-after-a-semicolon-shows-in-the-job`.

**Showed.** A credential in a URL after `;` or `#` was kept in the job, for all with PROCESS to read.

**Cause.** The refusal looked only after `?` and `&`.

**Fix.** It looks after all four.

**Test.** The URL cases in `internal/bulk/source/folder_test.go`.
