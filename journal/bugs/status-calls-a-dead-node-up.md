# status-calls-a-dead-node-up

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A new node at a dead one's address made `status` call the dead one up.
- **Cause:** Answers were filed by address.
- **Fix:** An answer names its node.
- **Cost:** None.
- **Test:** `TestDeadNodeIsDownThoughAnotherHasItsAddress` in test/replication.
