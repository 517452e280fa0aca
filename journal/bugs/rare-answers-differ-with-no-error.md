# Rare answers differed from MySQL's with no error

- **Showed:** `d < ?` with a count of seconds, and `j = ?` with a BLOB, acted as constants if the statement also had a constant of that value. `s IN (d, 'abc')` was false for other text that is no date, and `GREATEST(d, s) + 0` gave the year alone.
- **Cause:** A parameter was known only by its value. The others were rows of the manual's table of differences.
- **Fix:** The planner says which constants it built from parameters. INSERT … VALUES is spared that, and gives 1235 if it is in doubt. The IN, the GREATEST, a long TIME in JSON and an INTERVAL that MySQL wraps give 1235.
- **Left:** A JSON column stores text, so it forgets that a string was a date. Refusing to store `JSON_OBJECT('at', NOW())`, or refusing JSON_TYPE of every string and number, would stop far more programs than it would warn. MySQL's own dump forgets the same.
- **Checked** against MySQL 8.4.2: a prepared DELETE that compares a date with such a number gives 1292, if it meets a row.
- **Tests:** `TestAParameterIsToldFromAConstantOfItsValue` and `TestRareFormsThatMySQLReadsOtherwiseAreRefused` in test/sql.
