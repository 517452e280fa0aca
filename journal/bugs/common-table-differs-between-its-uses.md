# common-table-differs-between-its-uses

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** Two uses of a common table with ties under a LIMIT held different rows.
- **Cause:** Each use ran by itself, and groups that come in parts have no order.
- **Fix:** One that is named twice and has a LIMIT or a window, itself or in a table that it derives, runs once. Its rows spill as a sort's do. Ordering the groups would have left other sources of ties.
- **Cost:** Such a table is read whole, and no outer condition is moved into it.
- **Test:** `TestUsesOfACommonTableHoldTheSameRows` in test/sql.
