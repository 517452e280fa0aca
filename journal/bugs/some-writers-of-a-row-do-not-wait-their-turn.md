# Some writers of a row did not wait their turn

- **Found by:** a tester (a model), part "clients".
- **Showed:** FOR UPDATE OF, FOR UPDATE in SET or through a covering index, and an UPDATE after an INSERT into a table with no key, got 1213 instead of waiting. NOWAIT was ignored.
- **Cause:** The rows to wait for came from the outermost statement's text, and making a row id counted as reading a range.
- **Fix:** Each table that is read FOR UPDATE asks for its own rows, and fetches them. NOWAIT gives 1235.
- **Cost:** A locking lookup through a covering index also reads the row.
- **Test:** `TestEveryWayToLockARowCatchesUp` and `TestWaysNotToWaitAreRefused` in test/transactions/tries_test.go.
