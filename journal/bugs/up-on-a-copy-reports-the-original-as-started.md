# up-on-a-copy-reports-the-original-as-started

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** `up` on a copy of a running cluster's folder exited 0, and `sql --dir` on the copy changed the original.
- **Cause:** Whatever answered at the port with the same certificate passed for the members that had just been started.
- **Fix:** `up` starts nothing while a member's port is taken. A command with `--dir` connects only while a member of that folder runs.
- **Cost:** `up` takes 3 s to refuse.
- **Test:** `TestCopyOfAFolderNeverPassesForTheOriginal` in test/ops.
