# insert-that-filters-by-its-table-blocks-deleted-nights

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** after one INSERT … WHERE NOT EXISTS, or one SELECT MAX(id) + 1, no deleted night of a table with a key loaded again.
- **Cause:** any query that named its own table counted as one that repeats its rows.
- **Fix:** only a table whose columns reach the result counts, and not through a subquery or a single total.
- **Cost:** a row that is put together from scalar subqueries of its table passes for new, as in 0.8.0.
- **Test:** `TestOnlyAQueryThatHandsOnRowsOfItsTableBlocksADeletedNight`.
