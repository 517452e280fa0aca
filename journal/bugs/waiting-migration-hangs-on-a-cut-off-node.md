# waiting-migration-hangs-on-a-cut-off-node

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A migration that waited on a node cut off from the metas gave no answer, and took effect when the cut healed.
- **Cause:** It woke only when the node's copy of the queue changed, which it never does during a cut.
- **Fix:** It also asks the metas every 5 s, and so fails as any call does. If it never sent its change, it gives 1297 at once, and leaves the queue in the background.
- **Cost:** A few reads of the catalog every 5 s for each waiting migration.
- **Test:** `TestWaiterThatIsCutOffGivesUp` in internal/cluster/catalog.
