# loser-under-read-committed-gets-1062-not-1213

- **Found by** a tester, which is a model, in its part "apps".
- **Showed:** The loser of a locked counter met the winner's row, and got 1062.
- **Cause:** Its earlier locks and writes were checked only at COMMIT.
- **Fix:** Under READ COMMITTED a duplicate has them checked at once, and gives 1213 if one has lost.
- **Cost:** One more read for such a 1062.
- **Test:** `TestLoserUnderReadCommittedGetsAConflict` in test/sql.
