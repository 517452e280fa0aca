# GROUP BY takes memory for every node

**Found by** a tester (a model), part "scale". Script: `group-by-takes-memory-for-every-node`.

**Showed.** A million groups on 100 nodes took the gateway to twice its memory.

**Cause.** All nodes' answers were received and decoded side by side, outside the budget.

**Fix.** An answer is a stream that starts with its size. The gateway reads on only while the answers that it is merging fit a quarter of the statements' memory,
and the rest wait on their nodes, where they are counted. An answer is still merged whole or not at all, so a shard that is asked again counts once.

**Cost.** Large answers are merged a few at a time. The call between nodes changed its form.

**Test.** `TestTheNodesGroupsAreMergedAFewAtATime`: 30 nodes of 256 MiB, with a peak of 475 before and 155 after (one run each).
