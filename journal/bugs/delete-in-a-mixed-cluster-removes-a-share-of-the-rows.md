# During an upgrade, a DELETE by a JSON range removed a share of the rows

**Found by:** a tester (a model), part "operator".

**Showed:** With one node of three upgraded, SELECT counted no row for `d->'$.s' BETWEEN 'a' AND 'c'`, and DELETE removed two thirds of the table.

**Cause:** The fix of BETWEEN over JSON changed what that text means, and each node binds a job's condition for its own shards.

**Fix:** Until cluster version 6 a new node refuses such a condition in a job, whichever node has made the job. A DELETE or UPDATE then stays a transaction. The old meaning was no choice, since it contradicts the same node's SELECT.

**Cost:** During an upgrade such a job needs `->>` or a CAST. An import's SET and WHERE, and the values that an UPDATE's job computes, still follow each node's release, as docs/install.md says.

**Test:** `TestAConditionThatOlderNodesReadOtherwiseWaitsForTheUpgrade`.
