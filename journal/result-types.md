# The types of results

## The problem

Every computed DECIMAL was described with 65 digits. Spark holds 38, keeps the whole digits and drops the places, so it read a
`SUM(charge)` of 10.55 as 11. A UNION kept its first operand's display width, so JDBC read 100 as `true`. A tester (a model) found both
with real clients. No test compared a column's definition with MySQL's: 0.7.0 told clients the type in which it computed.

## Options

| Option | Verdict |
|---|---|
| Give each expression MySQL's precision as its engine type | Not built. The type with 65 digits also means "may have spare digits" to rounding, printing, kernels and the nodes. The engine converts values to their types, and index keys of expressions are typed by them. One wrong rule would cut a value or change a stored index. |
| Cap DECIMALs at 38 digits | Not built. It mends Spark alone, and lies about a sum that has more. |
| Derive the declared type apart, from the bound expression | Chosen. Evaluation is untouched, so no stored expression changes. A rule that is too narrow shows as an error in the binary protocol or in CREATE TABLE … SELECT. A scale below the computed one falls back to the widest type. |

`sqlexpr.Declarer` has a rule for each function, and asks the planner about columns and subqueries. The rules came from asking a
running MySQL 8.4.2 about some 700 forms, and then about every pair of 34 operands in nine operators.

## What MySQL turned out to do

- It describes a result by its plan: through a temporary table a short BIGINT becomes an INT. A prepared statement, and `LIMIT 0`, give
  the type before planning. Bulkhead gives that one always, and the generated statements ask with `LIMIT 0`.
- A table gets another type than a client is told, by four sets of rules: for functions, for constants and subqueries, for aggregates
  and for UNIONs. `COALESCE(int)` makes an INT, and `(SELECT int)` a BIGINT. Hence `maker`.
- Some of its types cannot hold their values. `IF(c, unsigned_int, 0)` makes an INT, and `REPLACE(s, 'a', 'bb')` is no longer than `s`.
  Bulkhead copies these, and CREATE TABLE … SELECT then fails as MySQL's does. It does not copy YEAR with TINYINT, which would cut a value in a reply.
- `YEAR(d) - 2030` gets 1690 there, since `YEAR(d)` is unsigned. Copying that would have broken stored expressions, so it stays signed.

Wrong guesses: that any subquery in a derived table's list stops MySQL from merging it; then that only a correlated one does. It is any
result that has a subquery and is not constant. And that SUM's length is capped at 65 digits: only its table's column is.

| Generated statements | With other types |
|---|---|
| First full run of the fourth family, 2,000 statements | 232 |
| After the rules for derived tables, 10,000 | 27 |
| All four families on new seeds, 32,000, before the last rule for unsigned DECIMALs | 3 |

The comparison leaves out the widths of times, DOUBLEs and TEXTs, and digits past 65. Parameters are left out too: MySQL types one beside a DECIMAL as
`DECIMAL(65,30)`, which is the very type that Spark cannot read, so one that has a value keeps its own digits.

## What is refused

Three known differences were meant to be mended by imitating MySQL. Asking it about each kind showed no rule to imitate.

- **A chosen ENUM.** `IF(c, tier, 0) + 0` is the place. It is the label's number under CAST AS SIGNED, SUM(DISTINCT), a window, or a
  derived table that the plan copies. An earlier attempt to pass the place on (5267e0a7) gave worse answers and was undone.
  Any new answer would also have changed generated columns under their indexes. So the request is refused in queries, jobs and new definitions.
  Stored definitions keep the label. Where MySQL always takes the label (a subquery, ANY_VALUE, FIRST_VALUE), Bulkhead took the place, and now does not.
- **A fraction beside a DATE.** `d + ?` with `'7.5'` adds 7, and with the DECIMAL 7.5 adds 8. `d + ? + ?` adds both fractions, because the second parameter
  has MySQL prepare the statement anew. One parameter's value thus changes what another means. The earlier imitation is deleted.
  `INTERVAL ? DAY`, which programs do write, had the real bug: it cut `'7.5'` to 7, where MySQL rounds.
- **A BLOB that spells text.** MySQL's expression is typed as text while its value still says binary, so each function goes by one or the other:
  `LOWER(?)` changes case by characters, and `LEFT` of that cuts bytes. What a binary string imitates exactly is kept. The other 1235s came from a table of 61 ways to pass a value by 13 uses.
  Left as they are: CAST to JSON and comparison with it, where text is what the sender meant.
