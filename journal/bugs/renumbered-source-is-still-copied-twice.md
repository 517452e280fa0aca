# A renumbered source is still copied twice

**Found by** a tester, a model, in the part review.

**Showed** It had been renumbered through aggregates, restored with its target, or emptied and repaired with AS OF.

**Cause** An aggregate hid its table, a backup told only of the primary key, and the source still counted as emptied.

**Fix** A query with GROUP BY counts for all its tables, a backup lists the changed columns, and an INSERT from the table's past ends its emptying. [Scalar subqueries](scalar-subquery-hides-a-renumbering.md) came later.

**Cost** None.

**Test** `TestOnlyARenumberingSinceTheLastCopyStopsTheNext` and `TestARenumberingOutlastsARestoreAndARepair`.
