# A widened column broke a CHECK

**Found by:** a developer (a model), who looked for the like of the widened source of a generated column.

**Showed:** After SMALLINT became INT, a stored row broke `CHECK (LENGTH(CONCAT(COALESCE(f, n))) < 5)`, and the ALTER had succeeded.

**Cause:** The COALESCE had become a DOUBLE, and a widening judged no row again.

**Fix:** If a CHECK's operations get other types, the ALTER rewrites the table, which judges every row.

**Cost:** Such a widening is no longer instant.

**Test:** `TestAWiderColumnThatChangesACheckHasItsRowsJudgedAgain`.
