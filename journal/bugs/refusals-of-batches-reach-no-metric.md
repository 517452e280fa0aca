# Refusals of batches reach no metric or alert

**Found by:** a tester (a model), part "limits".

**Showed:** Most of sixty partners' batches got "this node is overloaded", while `bulkhead_admission_refused_total` stayed 0. So `BulkheadOverloaded` could not fire.

**Cause:** Only a node's own queues counted refusals. A batch that its loader turns away has passed those.

**Fix:** The gateway counts any statement that ends as overloaded, for the queue at which it had its turn.

**Cost:** None.

**Test:** `TestBatchesThatALoaderRefusesAreCounted`.
