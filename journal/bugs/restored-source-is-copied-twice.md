# A restored source is copied twice

**Found by** a tester, a model.

**Showed** The live tables refused a second copy, and the restored ones took it. The source's column had been updated before it got its unique index, or INSERT … SELECT had stored its rows under new numbers.

**Cause** With no record of the last copy, a unique index counted as proof that all changes had been recorded. A backup did not tell of a query's rows.

**Fix** Only the primary key is such a proof, and a query's rows count in a backup as a change of that key.

**Cost** A standing copy that is keyed by another unique key of a changed source needs `reload` once after the upgrade, or after its target is restored or replaced by a copy. So does one from a restored source that numbers the rows of queries. If a restored source keeps its files' rows, [once is not enough](standing-copy-needs-reload-every-night-after-a-restore.md).

**Test** `TestARestoredSourceIsNotCopiedTwice`.
