# With no option, an expression read a field that has two readings as SQL does

**Found by** a tester (a model), who tried the fix of [trimmed fields](trimmed-field-escapes-decimal-separator-and-date-format.md).

**Showed** as 1 for `1.250` and 2003-04-27 for `03/04/27` under `NULLIF(@p, '')`. The bare fields were refused.

**Cause.** The import's parser read a field in an expression only if an option was given.

**Fix.** Such a date makes a bad row. A number is judged as its column or cast would judge it, and its convention is compared with the rest of the input. LOAD DATA keeps MySQL's readings.

**Cost.** With no `decimal_separator`, a row whose field has exactly three decimals takes the plain evaluator.

**Test.** `TestAFieldWithTwoReadingsIsRefusedInAnExpressionToo`.
