# A batch could pass a DELETE that had queued again under a rewrite

- **Found by:** a tester (a model), part "review of the fixes", by reading.
- **Showed:** Only in the catalog's own tests: the batch claimed the table with nothing to keep it off the DELETE's rows.
- **Cause:** Such a DELETE lets go of its rows, since its table is to be retired, but its ticket still let sharers pass.
- **Fix:** That ticket lets no load pass.
- **Cost:** Batches wait for such a DELETE.
- **Test:** `TestNoBatchPassesADeleteThatHasLetGoOfItsRowsForARewrite` in internal/cluster/catalog/fence/order_test.go.
