# A node's marks were cleared while its disk was being put back

- **Found by** a model, tracing a failure of `TestAnOldDiskGetsNoMarkFromARestart` on a crowded machine.
- **Showed:** In 1 of 102 runs, with several clusters on two cores, the file of marks was empty.
- **Cause:** A member that starts removes the marks whose owning folder is gone. That should be the folder above the data folder. The replicas passed their logs' folder, so theirs lay inside it, and any start on the machine while the data folder was away removed them. No row was at risk: a node without marks waits for its peers.
- **Fix:** The marks belong to the folder above the node's (73f3b188).
- **Test:** `TestMarksOutlastAFolderThatIsAwayWhileAnotherMemberStarts`. The test that failed is unchanged.
