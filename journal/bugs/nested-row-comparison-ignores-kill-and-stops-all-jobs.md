# A nested comparison of rows ignored KILL, and stopped all jobs

**Found by** a tester (a model), part clients, with the script of this name.

**Showed.** `(((id, 1) > (1, 2)), 1) > (1, 2)`, 45 deep, never ended. As a cancelled CHECK it kept the workers, so that a build on another table stalled.

**Cause.** A comparison of rows is spelt with each part twice, and IN with a row repeats it for each element. Every walk of the result so took 2^45 steps.

**Fix.** A part of over 64 nodes is evaluated once and held, as a large operand of CASE, IN or BETWEEN already was. A small part that varies, such as NOW(), stays in place, so that it can still bound an index.
The nodes are now counted as they will be spelt out. Counted as written, 21 nested BETWEENs passed for small, and took seconds for each row.

**Cost.** A comparison with such a large part uses no index and no kernel. `IN (SELECT …)` still evaluates its left side twice, so 22 nested ones take seconds.

**Test.** `TestLongChainsAreAnsweredOrRefused` and `TestRowsCompareAlikeHoweverLargeTheirParts` in test/sql, and `TestAnOperandIsAsLargeAsItsSpelling`.
