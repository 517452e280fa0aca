# A waiting file overwrote a later one that was imported by hand

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** Under `'replace'`, the older value won, and both files were `loaded`.

**Cause.** Only a retried file looked for later ones that had passed it. And the history learns of another import's file only at that file's turn.

**Fix.** Every file that overwrites rows looks, once its turn has come. The owner asks the ledger for all files that wait or have failed: once for each, and again after an import that is no pipeline's, which the table's record shows. After such an import it polls first, and it waits for one that still runs on the pipeline's folders. A file that may share a key with such a later one fails, as a retried one does.
To load the later file a second time would undo the writes since its import. An older ticket would make the file lose to the pipeline's own earlier ones.

**Cost.** Under `'replace'` and `'update'`, two more reads of the history for each file. While other imports keep coming, each file in turn waits for a poll, and a backlog is looked up again and again.

**Tests.** `TestAWaitingFileLeavesALaterOneAloneThatAnotherImportLoaded`, `TestAHeldUpFileLeavesALaterOneAloneThatIsImportedMeanwhile`, `TestAHeldUpFileLeavesALaterOneAloneThatNoPollHasFound`, `TestARetriedFileLeavesALaterOneAloneThatFailedAndWasImported`.
