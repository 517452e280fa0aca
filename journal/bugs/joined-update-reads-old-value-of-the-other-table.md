# joined-update-reads-old-value-of-the-other-table, subquery-in-values-misses-the-statements-earlier-rows

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** `SET line.total = 50, invoice.total = line.total` stored the old total. A subquery in a later row of VALUES missed the earlier rows.
- **Cause:** A write reads the rows as they were when it began, and MySQL's may read its own changes. Only assignments to one table were checked.
- **Fix:** Both give 1235 (planner/write_order.go). MySQL's own answer to the first depends on its join order.
- **Cost:** An INSERT that looks up its own table in several rows must be sent a row at a time.
- **Test:** `TestWritesThatWouldMissTheirOwnChangesAreRefused` in test/sql.
