# bringing-back-a-meta-disk-erases-the-catalog

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** Metas that had started on empty folders, and were restarted once, outranked the real disk when it came back. It was erased.
- **Cause:** Logs of two histories were compared by term and index. A disk beside running metas was erased with no comparison at all.
- **Fix:** A copy gives way only to a catalog that continues it: see [identity](../identity.md). A catalog that no node has joined loses to any other.
- **Cost:** In a conflict the metas wait for the operator.
- **Test:** `TestDiskThatIsBroughtBackWinsOverEmptyMetas`, `TestDiskIsKeptBesideRunningMetasOfAnotherCluster`, `TestNewestDiskIsKeptBesideOldCopiesThatHaveRunSince` in test/meta.
