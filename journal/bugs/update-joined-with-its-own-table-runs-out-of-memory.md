# A large UPDATE that joined its own table ran out of memory

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** The manual's way to mend a table from its past got 1038 with 90,000 rows of 1,000 bytes.
- **Cause:** A self-join kept all new values until the join had ended.
- **Fix:** A job from a query never reads its own writes, so it writes them batch by batch.
- **Cost:** None.
- **Test:** `TestAJobThatJoinsItsOwnTableKeepsNoRowsInMemory` in test/corrections/rivals_test.go.
