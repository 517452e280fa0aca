# A file passes for new beside its exported rows

**Found by** a tester, which was a model, on real processes.

**Showed.** A table with no key was exported, emptied, and loaded from its export. One of its original files then loads again, even under `skip_loaded`, unless it begins or ends as a part of the export does.

**Cause.** An export has rows and no ledger, and does not name its table. Its rows come back as those of new files.

**Fix.** None yet, and none was built. `_SUCCESS` would have to name the table, and the importer note it as a donor, whose files so far count only for rows from queries.
To doubt every table that loads an export would refuse the next file of each table that exports feed.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
