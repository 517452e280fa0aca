# A field that passed through a function escaped `decimal_separator` and `date_format`

**Found by** a tester (a model), part "connectors".

**Showed** as 1.25 for the file's `1.250` under `NULLIF(@p, '')`, with no warning.

**Cause.** A check refused SQL's own reading of a field, but looked only at the function right above it.

**Fix.** Wherever an expression or an assignment reads such text as a number or a time, the import's own parser reads it. See [fields in expressions](../fields-in-expressions.md).

**Cost.** Under a decimal comma, those expressions get no kernel.

**Test.** `TestExpressionsReadAFieldByTheImportsOptions`, `TestTheOptionsLeaveTypedAndRespeltNumbersAlone`.
