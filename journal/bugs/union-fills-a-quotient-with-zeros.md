# union-fills-a-quotient-with-zeros, recursive-rows-do-not-fit-their-column

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** 100 / 3 in a UNION was 33.333300. A recursive DATE kept a hidden time of day.
- **Cause:** A quotient was rounded before its column's type was known, and times were not fitted to that type.
- **Fix:** `Merger` alone fits values to the column.
- **Cost:** None. Beside text, MySQL prints as many of a quotient's spare digits as its column has room for, and Bulkhead none.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
