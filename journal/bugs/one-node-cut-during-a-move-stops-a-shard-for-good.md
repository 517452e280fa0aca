# one-node-cut-during-a-move-stops-a-shard-for-good

- **Found by** a tester, which is a model, in its part "core".
- **Showed:** A leader was cut off from the other nodes during a drain, and its shard elected nobody. Restarting that node made it last after the cut had healed.
- **Cause:** The leader committed the end of a swap and recorded it, and the old voter erased its replica. The other two never heard of the commit, so they still needed the old voter's vote or the leader's.
- **Fix:** A replica that has heard no leader for an election's timeout takes the next removal from the catalog, and records its own members if they are newer. That covers a plain removal too, and a leader that is lost before it records. [The options](../swapping-voters.md#a-leader-that-is-lost-as-the-swap-ends).
- **Cost:** Such an election takes one timeout longer than others.
- **Test:** `TestLeaderIsLostJustAfterItEndsASwap` in replica, and `TestOnlyTheNextRemovalIsTakenFromTheCatalog` in membership. No test stages a leader that is lost before it records.
