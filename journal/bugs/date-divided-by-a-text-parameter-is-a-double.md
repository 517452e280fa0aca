# A date divided by a text parameter was a DOUBLE

**Found by** a tester (a model), part "queries".

**Showed** as more digits than MySQL gives for `day / ?` with `'7'`.

**Cause.** Beside a date, a parameter that is no date stayed text.

**Fix.** Arithmetic then reads it as a number.

**Cost.** None. Sums had [a bug of their own](date-plus-a-text-parameter-keeps-its-fraction.md).

**Test.** `TestADateDividedByATextParameterIsADecimal`.
