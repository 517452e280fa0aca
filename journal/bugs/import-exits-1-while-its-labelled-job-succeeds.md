# `import` exited 1 while the job with its label succeeded

**Found by** a tester (a model), part "operator".

**Showed.** A scheduler attached by label to root's job, was refused SHOW IMPORT JOB, and reported a final failure.

**Cause and fix.** Following another account's job needs PROCESS, and that refusal counted as the import's own. It gives 75, "the job may still be running". It costs nothing.

**Test.** `TestImportThatCannotFollowAnothersJobIsWorthRunningAgain`.
