# A backup holds all labels and new files in memory

**Found by** a tester (a model), part "limits".

**Showed** A full backup of 100,000 labels took a node of 256 MiB to over 400. An incremental one after 480,000 files took it to several times its memory.

**Cause.** The labels came in one reply, twice. Each shard sent all of its ledger's new records in one, though most are marks that a backup does not need.

**Fix.** Both come a page at a time, and a backup asks only for the lists of files. A rewrite's passes use the same pages. An export of the ledger no longer keeps the state of every job, and begins a new file after 128 MiB. An incremental backup also takes the labels that were archived since its base, which it missed. The two cases now peak at under 190 MiB.

**Cost.** A few more calls to the catalog for each table. The format is unchanged.

**Test.** `TestLabelsAreReadAPageAtATime`, `TestAnIncrementalBackupFetchesOnlyTheListsOfNewFiles`, `TestALongHistoryTakesSeveralFilesAndKeepsItsOrder`.
