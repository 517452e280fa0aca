# SET and WHERE in an import

**Problem.** A derived column, the night's date or a filter meant rewriting the files first. Expressions must mean what they do in a statement, and
simple ones may add at most a fifth to an import's processor time.

## Evaluating

The engine's evaluator boxes each value, and stores a result by printing and parsing it. With it alone, one text function made a whole import
cost 1.3 and 1.6 times as much, in two series. So it defines the result, and shortcuts come before it:

| Shortcut | Serves | Why it is needed |
|---|---|---|
| Fill a vector once | Constants, and functions of `SOURCE_FILE()` | They must cost nothing |
| The column's own parser | `column = @name` | A renamed column keeps its scanner, its options and Parquet's types |
| Results remembered by their inputs | Any function of a status, a code or a day | It covers ENUMs, collations and `STR_TO_DATE` with no code for each. It turns itself off once misses outnumber hits by 2,048. |
| Package `kernel` | Arithmetic, common text functions, comparisons, `DATE` and fixed intervals | Amounts and references don't repeat |

A kernel is compiled from the tree that the engine has bound, so types and conversions are decided in one place. It answers "unsure" for anything that
could overflow or warn, and the engine then takes that row. It works a row at a time, through closures. Loops over whole columns were not built,
since the closures already cost less than the measurement's noise.

`TestShortcutsGiveWhatTheEngineGives` compares the two on seeded expressions. In 90,000 expressions of 40 rows each it found one mistake:
the kernel's COALESCE rounded away a quotient's spare digits. The [manual](measurements-0.6.md#set-and-where) has the times.

## Meanings

| Question | Chosen | Why |
|---|---|---|
| Is a bad row that WHERE leaves out still bad? | Only if WHERE depends on the bad column | `SET x = 1 / n … WHERE n <> 0` works in INSERT … SELECT, and test rows are often malformed |
| What type has a file's `@name`? | Text | One import may mix formats, and must bind once. It is also LOAD DATA's rule. |
| `@price * 2` under a decimal comma? | Refused | SQL would read `1.250` as 1.25 with no warning |
| A JSON member that no object has? | The import fails | A misspelt name would make every row NULL, or filter them all |
| What does the record of loaded files keep? | The WHERE, and the assignments behind it or behind a key | With all of SET in it, a standing pattern with `night = '…'` could never skip last night's files |
| A short field that SET makes long? | A batch past 1 MiB is done again a row at a time, from the same state of chance | 128 rows of `REPEAT` could take gigabytes |
