# A number that was sent as text was computed as a DOUBLE, or compared as text

**Found by** a tester (a model), part "queries" and "leads". Also `text-parameter-beside-an-integer-compares-as-text`.

**Showed.** `balance + ?` lost digits, and `GREATEST(high, ?)` kept 3 against '20'.

**Cause.** MySQL types a placeholder by what stands beside it, and nothing here did.

**Fix.** Text that could be a number or a time is marked by its type. Arithmetic, comparisons and the functions that choose convert it, through nested ones too. The mark is spelled as a CAST, so a DELETE job's condition keeps it.

**Cost.** None. Text that is no number stays text, where MySQL reads 0. For functions and UNION, see [the later fix](text-parameter-in-a-function-counts-as-a-double.md).

**Tests.** `TestTextParameterTakesTheTypeBesideIt`, with answers from MySQL 8.4, and `TestTextParameterFindsItsRowByAnIndex`.
