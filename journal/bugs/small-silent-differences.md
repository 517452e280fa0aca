# small-silent-differences

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** TIMESTAMP(day, TIME(x)) lost its fraction, MAX of a condition was `true` in JSON, ^ matched at a start position, /*!90000 … */ ran, and a Thai vowel sorts late.
- **Cause:** Each its own.
- **Fix:** The first four follow MySQL. **The Thai order is open**: see [what stays different](../answers-left-open.md).
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql. `TestThaiVowelsSortAsInMySQL` is expected to fail.
