# A scalar subquery hides a renumbering

**Found by** a developer, a model, by reading the code.

**Showed** After `INSERT INTO s SELECT (SELECT id + 10 FROM s …)` and a DELETE of the first row, a second copy passed.

**Cause** Only the FROM clause counted among the tables whose values a query gives.

**Fix** The scalar subqueries of its select list count too. EXISTS, IN and an aggregate of a whole table, such as `MAX(id) + 1`, still do not.

**Cost** None.

**Test** `TestOnlyARenumberingSinceTheLastCopyStopsTheNext`.
