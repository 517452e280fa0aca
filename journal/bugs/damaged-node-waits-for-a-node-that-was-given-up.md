# damaged-node-waits-for-a-node-that-was-given-up

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A damaged node's rebuild went on waiting for a node that had been given up.
- **Cause:** The check for other copies asked every replica that the catalog lists.
- **Fix:** It passes over one that was given up, provided that another has the whole of this node's log.
- **Cost:** None.
- **Test:** `TestNobodyWaitsForAGivenUpNodeOnceAnotherHasTheWholeLog` in membership; `TestDamagedNodeIsRebuiltThoughAnotherWasGivenUp` in test/replication.
