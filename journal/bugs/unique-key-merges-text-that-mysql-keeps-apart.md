# unique-key-merges-text-that-mysql-keeps-apart

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** Under `utf8mb4_unicode_ci` and `utf8mb4_0900_ai_ci`, 16 characters equalled their decompositions. An INSERT got 1062, and a REPLACE removed the other row. Thai AM sorted too late (small-silent-differences).
- **Cause:** Every character whose compatibility decomposition has several letters was expanded. MySQL leaves these few alone.
- **Fix:** [New columns have MySQL's weights](../collation-weights.md).
- **Cost:** A field in a column's type. A column from before 0.5.0 keeps its order until its table is copied, and refuses a write that its key would merge. Its index no longer serves a range whose bound is a new column or a subquery.
- **Test:** `TestUniqueKeyKeepsApartWhatMySQLDoes` and `TestThaiVowelsSortAsInMySQL` in test/sql, `TestOldColumnsKeepTheirWeights` in internal/data/codec, and `oldColumnsKeepTheirWeights` in test/upgrade.
