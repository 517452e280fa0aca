# A backup of a rebuilt table forgot its files

**Found by** a tester, which was a model, on real processes.

**Showed.** A table was backed up between a rebuild and its next import. After the restore, `skip_loaded` with `on_duplicate = 'replace'` brought deleted rows back and overwrote updates.

**Cause.** The backup had only a doubt in place of the donor's files. That doubt was settled by the rows of queries that the job leaves, and an upsert may replace them all.

**Fix.** A backup reads the donors' files as that import would. Such an upsert is refused under any doubt (86ba5c4b).

**Cost.** Until the table's next import, each backup lists all its files.

**Test.** `TestABackupOfARebuiltTableKeepsItsOldFiles`, `TestAStandingUpsertOverwritesNothingInARestoredRebuild`, `TestAStandingUpsertOverwritesNothingInARebuildThatKnowsNoFiles`.
