# A scalar subquery hides a renumbering

**Found by** a developer, a model, by reading the code.

**Showed** After `INSERT INTO s SELECT (SELECT id + 10 FROM s …)` and a DELETE of the first row, a second copy passed.

**Cause** Only the FROM clause counted among the tables whose values a query gives.

**Fix** The scalar subqueries of its select list count too. EXISTS, IN and an aggregate of a whole table, such as `MAX(id) + 1`, still do not, nor does `SELECT id + 1 … ORDER BY id DESC LIMIT 1`.
A tester, a model, found that the first fix counted that one, and took exponential time over nested common tables. Each query is now visited once.

**Cost** After an INSERT … SELECT with any other scalar subquery on its own table, the next copy of that table needs `reload`, and so does a deleted night.

**Test** `TestOnlyARenumberingSinceTheLastCopyStopsTheNext`, `TestTheNextIDByASubqueryStopsNoCopyAndNoReload` and `TestAnInsertLooksForItsTablesOnceInEachQuery`.

**Open** for subqueries in VALUES, as that tester found, and for a row that is made of aggregates or highest values alone: `TestASourceThatWasRenumberedValueByValueIsNotCopiedTwice`. No fix was tried.
