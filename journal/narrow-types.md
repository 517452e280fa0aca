# BIT, FLOAT(M,D), utf8mb3 and ascii as narrowed types

## The problem

Spark creates `BIT(1)` for a boolean, Knex `float(8, 2)` for a float, and older schemas and dumps say `CHARSET=utf8`. Each got 1235.
A new `schema.Kind` would have to be taught to pages, keys, verification, exports, backups and the parallel operators.

## The choice

Each is a wider type that Bulkhead already stores, with a rule on the way in. No stored byte has a new meaning.

| Type | Stored as | What narrows it |
|---|---|---|
| BIT(M) | An unsigned integer of M bits | `convert.bitString` |
| FLOAT(M,D) | A FLOAT or DOUBLE | `convert.roundedFloat`. Expressions carry D by the mark that PI() already had. |
| utf8mb3, ascii | UTF-8, keyed by the utf8mb4 collation that orders it alike | `schema.Spells` |

Each has a parser of its own, or leaves the scanner's cells to it, so the fast loops of other columns are as they were.

Two other ways were weighed and not built:

- **Aliases,** such as BIT(1) for TINYINT(1) and utf8 for utf8mb4. A driver reads the byte `1` of a BIT as true whatever it is, so the declared type matters. A table that takes emoji here would not restore in MySQL.
- **The twin collation in expressions too.** `utf8mb3_bin` beside `utf8mb4_general_ci` would then compare as bytes, where MySQL takes the wider set's collation.

## What the comparison with MySQL 8.4 found

About 1,400 generated statements ran on both. The ones that agree, or are refused, are in `test/sql/testdata`.

The guess was that a BIT is a number in arithmetic, bytes in strings, and nothing else. The first version differed in 63 statements.

- MySQL sends `IF(c, flag, 7)` as a DECIMAL whose text is a raw byte, and `COALESCE(flag, flag)` as a BIT whose text is digits. `flag = '1'` is true without an index and false with one. These are refused.
- `flag > -1` lost rows through an index, since the engine turned -1 into all ones. Bounds now go by BIGINT UNSIGNED.
- BIN, OCT, CONV, GROUP_CONCAT and window functions want the number. A window's result was declared BIT while it held digits.

For FLOAT(M,D):

- `WHERE price = 1.23e0` finds the row in MySQL, though `SELECT price = 1.23e0` gives 0. Prepared statements send DOUBLEs, so Bulkhead follows WHERE everywhere.
- FLOAT(8,2) stores 999999.99 as 1000000, which it then refuses. Imports and restores take that one value, or the column's own export would not load.
- INSERT … SELECT into a VARCHAR gave 1.23 as a job and 1.2300000190734863 as a transaction. Running the same scripts with every write forced into a job showed it. MySQL gives the latter.

The same run showed that FIND_IN_SET ignored trailing spaces under any collation that pads.

## Left as it is

- `price = 1.23` allows half of the last place, so no index serves it.
- A file's digits for a BIT are a decimal number, except in MySQL's dialect. A leading zero is refused, and with it every string of binary digits that would fit.
- A date in a JSON column is still a string. Keeping its type needs a new stored form, and refusing `JSON_OBJECT('at', NOW())` would break programs that never ask.
