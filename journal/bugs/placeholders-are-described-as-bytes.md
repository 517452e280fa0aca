# Node's mysql2 stored other amounts than on MySQL

**Found by:** a tester (a model).

**Showed:** `ROUND(cents * ? / 100)` stored 252 for 253, and `seq + ?` lost its last digit.

**Cause:** Every placeholder was described as bytes, so the driver sent whole numbers as DOUBLEs.

**Fix:** Planning without values notes the kind that a text parameter would take in each place, and the reply to the PREPARE gives it. Seventeen statements were compared with MySQL 8.4. Arithmetic, comparisons and choices among numbers agree. A second tester (a model) found two that did not, a CASE without ELSE and `? / ?`, which are mended. Arguments of functions, LIMIT, rows and the bare values of an INSERT are still described as bytes, and a whole DOUBLE is exact there.

**Cost:** None measured.

**Test:** `TestAPlaceholderAmongNumbersIsDescribedAsTheirKind`.
