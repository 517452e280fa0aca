# A LIMIT over an ordered common table took any rows

**Found by:** a tester (a model), part "queries".

**Showed:** The five largest unpaid invoices were five arbitrary ones.

**Cause:** The query around the table went to the nodes, which keep no order.

**Fix:** A query that follows the order of its only table stays on the client's node. So does a window without an order of its own.

**Cost:** Its subqueries are looked up from there. The ordered table itself still runs on all nodes.

**Test:** `TestAQueryKeepsTheOrderOfItsOnlyTable`.
