# A group got another group's label

**Found by:** a tester (a model), part "queries".

**Showed:** A key with a subquery over ROW_NUMBER came twice, or labels were swapped.

**Cause:** The nodes grouped by one run of the subquery, and the client's node labelled the groups by another.

**Fix:** Such a subquery runs once, and its rows are kept. A correlated one in a key stays on the client's node, which evaluates a key once for each row. See [ties](../ties.md).

**Cost:** Its rows pass through the client's node, and an IN holds them in its memory. Subqueries in WHERE are not affected.

**Test:** `TestASubqueryThatSettlesTiesRunsOnce`.
