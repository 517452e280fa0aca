# text-parameter-in-a-function-counts-as-a-double

- **Found by** earlier work on parameters, and listed as a known issue.
- **Showed:** `amount + ABS(?)` with a text parameter lost digits, and `ROUND(?, 1)` of '0.25' gave 0.2.
- **Cause:** A parameter took its type only through arithmetic and conditions.
- **Fix:** It also does through ABS, CEIL, FLOOR, GREATEST and LEAST. In ROUND, TRUNCATE and FORMAT it is a DECIMAL. The known issue also named UNION, but MySQL 8.4.2 too gives text for `SELECT amount FROM t UNION ALL SELECT ?`, and a DOUBLE for `amount + (SELECT ?)`.
- **Still open:** ANY_VALUE(?), the default of LAG or LEAD, and `GREATEST(? + ?, ?)`. A comparison with MySQL after the fix showed them, and no fix was tried. `TestTextParameterTakesItsTypeThroughEveryFunction` shows them.
- **Cost:** None.
- **Test:** `TestTextParameterTakesTheTypeBesideIt` in test/sql.
