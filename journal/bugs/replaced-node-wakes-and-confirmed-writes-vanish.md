# replaced-node-wakes-and-confirmed-writes-vanish

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A frozen node was replaced under its name, woke, and elected leaders that lacked confirmed rows.
- **Cause:** It took its name back without a restart, so its replicas stayed trusted under the ids that the replacement had voted with. Its peers could not tell the two apart.
- **Fix:** The catalog counts a name's processes. Peers refuse an earlier one in the handshake, and it ends when it sees a later: see [identity](../identity.md).
- **Cost:** A node that comes back at another address waits for its old lease to lapse.
- **Test:** `TestReplacedNodeThatWakesEnds` and `TestSecondNodeOfOneNameWaitsForTheFirstToStop` in test/replication; `TestOnlyTheLatestProcessOfTheSameEraIsHeard` in wire.
