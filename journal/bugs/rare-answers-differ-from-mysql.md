# Rare answers differed from MySQL's

**Found by** models, as testers and while fixing other bugs. Each was confirmed against MySQL 8.4.2.

| Showed | Cause | Now |
|---|---|---|
| Under a Danish connection, `'aa' = 'å'` was 0. | The engine has no contractions. | 1235 for a text that some language's rules could touch |
| `ŀ` and `ǆ` sorted otherwise under `0900_as_…`. | They need several weights. | 1235 for their order. Equality is right: among 2,899 Latin, Greek and Cyrillic texts the same ones are equal as in MySQL. |
| `N'a' = 'A'` was 1 under `utf8mb4_0900_bin`. | A constant with the default collation yields to any other. | Fixed for comparison operators, in the tree. An earlier try on bound expressions broke `N'a' = ?`, since a parameter looks like a constant there. |
| `COALESCE(GREATEST(?, ?), 0)` of `'5'` and `'!'` stored 5. | Only an outermost GREATEST was checked. | 1292, as in MySQL, and only if that branch is evaluated |
| LEAST compared a number or an odd spelling with TIMEs or dates as text. | Only well-spelled text parameters got a type. | 1235 |
| The parameter `'0'` was the YEAR 2000 in a UNION with numbers. | It was read as its column would. | 1235 |
| `UPDATE IGNORE` stored NULL for a dropped default. | MySQL keeps a NULL, and stores zero over any other value. | 1235 |
| `'2027-1-6' IN (date, '2027-01-06')` was 0, and a TIME BETWEEN a date and text differed. | MySQL compares all of them as dates. | 1235 |
| `COALESCE(float, bigint)` printed 0.10000000149011612. | It is a DOUBLE that MySQL prints as a FLOAT. | Fixed |
| `TIME('1 2')`, the date `20270105.5`, a TIME against a subquery of a constant date, and a zero datetime for a TIME | Each was read otherwise. | Fixed |

**Left, and in the manual.** JSON is stored as text, so JSON_TYPE cannot know that a value was a DECIMAL or a date. For a TIME of 32 hours in JSON,
an INTERVAL near 2^64 and a RANGE frame in a repeated hour, MySQL's answer is the worse one.

**No bug.** The parameter 27 equals the YEAR 2027 in MySQL too if an index serves the comparison, and not in a scan. Bulkhead has the first answer: `TestATwoDigitParameterIsOneYearUnderAnyPlan`.

**Tests.** `TestRareAnswersAreMySQLs`, `TestRareFormsThatWouldDifferFromMySQLAreRefused` and `testdata/levels.txt`.
