# Parameters lost their types

**Found by** a tester (a model), part "clients". Also `decimal-parameter-computed-as-double`.

**Showed.** A binary DATETIME's .005 was stored as .500. A DECIMAL was computed as a DOUBLE, and a DOUBLE as a DECIMAL.

**Cause.** The library turned parameters into text, without leading zeros and without their types.

**Fix.** `protocol.Parameters` reads them, and `sqlexpr.Parameter` makes of each the constant that a text statement would have. EXECUTE's variables go the same way.

**Cost.** Arithmetic with a DOUBLE parameter is inexact, as in MySQL 8.4 (checked).

**Tests.** `TestStatementGivesTheSameAsTextPreparedAndPipelined`.
