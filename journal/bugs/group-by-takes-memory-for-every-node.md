# GROUP BY takes memory for every node

**Found by** a tester (a model), part "scale". Script: `group-by-takes-memory-for-every-node`.

**Showed.** A million groups on 100 nodes took the gateway to twice its memory.

**Cause.** All nodes' answers are received and decoded side by side, outside the budget.

**Open.** No fix has been tried yet.

**Test.** Only the script, which needs 100 nodes and 12 GB.
