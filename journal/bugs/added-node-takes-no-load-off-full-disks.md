# added-node-takes-no-load-off-full-disks

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** With three full disks, a fourth node got its copies, but no old replica was ever removed.
- **Cause:** A voter was removed only if those that stayed were fit, and a full one never is. Nor did a leader among full disks hand over.
- **Fix:** A [swap](../swapping-voters.md) asks only that the newcomer is fit. A leader that is being swapped hands over while most logs have room.
- **Cost:** None.
- **Test:** `TestMoveEndsThoughOnlyTheNewReplicaIsFit` in membership; `TestAddedNodeIsAWayOutOfFullDisks` in test/disks.
