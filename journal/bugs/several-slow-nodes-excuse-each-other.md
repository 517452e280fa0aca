# Several slow nodes excuse each other

**Found by** a model, by reading.

**Showed.** In a unit test. With two starved nodes of four, or three of six, none was called slow, so they kept their jobs and their work.

**Cause.** A node had to lag four times as much as the second or third slowest.

**Fix.** It is also slow if it lags 300 ms, and 16 times as much as half of the nodes do. That margin spares the busy nodes of a crowded machine. If most nodes are slow, that is the cluster's pace, and its shards need them anyway.

**Cost.** Up to half of the nodes can be left without work.

**Test.** `TestHalfOfTheNodesCanBeSlow`.
