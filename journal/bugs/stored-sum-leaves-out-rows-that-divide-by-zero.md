# stored-sum-leaves-out-rows-that-divide-by-zero

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** INSERT … SELECT SUM(a / b) left out rows with b = 0.
- **Cause:** The nodes drop their warnings.
- **Fix:** In a strict write, a node that meets one gives the aggregate back, and the client's node meets it too.
- **Cost:** None for a write that succeeds.
- **Test:** `TestAnswersAsMySQL` (testdata/combining.txt) in test/sql.
