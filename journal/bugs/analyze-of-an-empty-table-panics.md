# analyze-of-an-empty-table-panics

- **Found by** the seeded test of a session, `TestStoredRowsAreTheConfirmedOnes`.
- **Showed:** ANALYZE TABLE of an empty table gave an internal error. By its code, two at once could end the node.
- **Cause:** The engine sampled the table, divided by the sample's size, and stored the result in a map without a lock. The planner never reads it.
- **Fix:** The statement commits, checks the names and gathers nothing. Histograms, which use the same map, give 1235.
- **Cost:** None.
- **Test:** `TestAnalyzeTableTakesAnyTable` in test/sql.
