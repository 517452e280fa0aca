# bit-constants-count-as-text

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** `JOIN u ON b'1'` and `WHERE (b'1')` gave no rows, `a IN (SELECT b'1')` matched 0, `CONV(b'1010', 10, 2)` was 0, and `CHECK ((b'1'))` refused every row. x'31' through a subquery stored 1 in an INT, not 49. `WHERE j->'$.a'` and `WHERE a_time` gave 1105.
- **Cause:** Such a constant was a number only as a direct operand, and a whole condition was converted only if it was a bare constant in a WHERE. An earlier fix of this release, which made bytes of bit constants, exposed it.
- **Fix:** Every WHERE, ON, HAVING, CHECK and job's condition goes through `AsCondition`. IF and CASE pass on the request for a number. The planner puts the constant in the place of a subquery without tables, of IN's column and of a merged derived table's column, as MySQL does. A copy in a temporary table, a UNION and COALESCE stay bytes, as there.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/hexadecimal.txt) in test/sql. `TestCheckOfABitConstantIsTrue` there, and the conditions that test/corrections runs as jobs and as transactions.
