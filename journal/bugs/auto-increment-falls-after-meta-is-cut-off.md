# auto-increment-falls-after-meta-is-cut-off

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A deposed meta gave out id 3 after its successor had given out 10002.
- **Cause:** Ids came from memory, with no proof of election.
- **Fix:** Each request first passes the oracle's check.
- **Cost:** One linearizable read among the metas for each request, shared with the timestamps' batch.
- **Test:** `TestDeposedMetaHandsOutNoIDs` in meta.
