# uuid-short-repeats-across-nodes

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** Nodes that started together gave the same UUID_SHORT() values, so upserts overwrote others' rows.
- **Cause:** The engine's value has a server id, which is 1 on all.
- **Fix:** A value is a second, the node's id and a count. It never runs ahead of the clock, and a process skips its first second, so a restart repeats none. All lie above the old ones.
- **Cost:** At most 524,288 a second on each node.
- **Test:** `TestShortIDsDifferBetweenNodes` in test/sql.
