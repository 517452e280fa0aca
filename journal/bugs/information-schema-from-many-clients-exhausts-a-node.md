# Many readers of information_schema took a node past its memory

**Found by** a tester (a model), part "clients".

**Showed** 200 clients that each asked for one table's columns, of 9,000 in all, took a node of 256 MiB past 1.5 GiB.

**Cause.** The engine lists every definition before it applies a condition, and nothing counted that.

**Fix.** The planner reserves for the listing first, so readers take turns. One listing is still made whole.

**Cost.** Such queries wait for each other on a small node.

**Test.** `TestManyClientsListColumnsInTurn`.
