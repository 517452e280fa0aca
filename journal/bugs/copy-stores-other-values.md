# Pairs of types fell back on the engine's lenient conversion

Scripts: copy-stores-other-values, binary-string-is-stored-in-a-number-column-as-its-bytes, double-zero-is-stored-as-a-zero-date, bit-literal-is-stored-as-decimal-text, insert-rereads-an-impossible-date-in-another-order.

**Found by** a tester (a model), parts "jobs", "writes" and "clients".

**Showed.** VARBINARY '12' became 12594, an ENUM its place in a TIME, JSON null 0, the DOUBLE 0 a zero date, b'1' the character 1, and '27-02-30' a day in 2030.

**Cause.** A value with no listed text form went to the engine, which also knows no zone. The engine reads a bit constant as an integer. A statement's dates were tried in an import's three orders.

**Fix.** `Assigner.fieldOf` lists every pair, and refuses the rest. Only a hexadecimal or bit constant is a number. SQL has the year first.

**Cost.** A number or a time needs a CAST to go into a JSON column, as in MySQL. Bytes still go there, which MySQL refuses, since drivers send documents so.

**Test.** `TestEveryPairOfTypesIsStoredAsInMySQLOrRefused`, with answers recorded from MySQL 8.4, and `testdata/defaults.txt`.
