# new-node-serves-from-an-old-catalog

- **Found by** a tester, which is a model, in its part "core".
- **Showed:** A node with an empty folder accepted a catalog that the others refused, read a full table as empty, and wrote into another table.
- **Cause:** Only the metas checked what a node had seen, and a new node has seen nothing. Shards served any member.
- **Fix:** A new node checks the catalog against what other nodes have seen, and nodes connect only within one era: see [identity](../identity.md).
- **Cost:** A new node waits up to a second for a peer that is paused. After a founding, a node makes no new connection until it has heard from a meta.
- **Test:** `TestNewNodeRefusesACatalogThatTheOthersKnowIsOld` in test/meta; `TestOnlyTheLatestProcessOfTheSameEraIsHeard` in wire.
