# BETWEEN over JSON picked other rows than MySQL

**Found by** a tester (a model), part "clients".

**Showed** as no rows for Django's `__range` on a key of a JSONField, and a DELETE of all rows for its negation.

**Cause.** BETWEEN compared JSON as `<` does. MySQL takes its text there, or a DOUBLE beside a number. So it does in CASE … WHEN, where only text was handled.

**Fix.** Both convert their operands first. Generated columns and indexes on expressions that exist keep the old meaning, since their stored values have it. A new one gets the CASTs written into it. A query's expression no longer matches such an index, and so gives a scan's rows.

**Cost.** A write fails, as in MySQL, if it compares a JSON value that is no number with one in that way. Rows that 0.6.0 stored may break such a CHECK.

**Test.** `json-ranges.txt` in test/sql, with the answers of MySQL 8.4, and `TestGeneratedValuesGoOnComparingJSONAsTheyWereStored`.
