# Ctrl-C cancels another command's job

**Found by** a tester (a model), as a lead with no script.

**Showed.** A second `bulkhead import` with the same label attached to the running job. Interrupting it cancelled that job, and the first command exited with 1.

**Cause.** The command cancelled whatever job it followed.

**Fix.** It cancels only a job that it has started, and otherwise says that the job may still be running.

**Cost.** A command with `--local` whose reply was lost finds its own job by the label, and so leaves that running too.

**Test.** `TestCtrlCSparesAJobThatTheCommandHasAttachedTo`.
