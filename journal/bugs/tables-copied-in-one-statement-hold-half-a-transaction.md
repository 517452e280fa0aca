# Tables copied in one statement hold half a transaction

**Found by:** a tester (a model), part "caveats".

**Showed:** Tables that were copied together held halves of transactions.

**Cause:** Each partner read at its own claim.

**Fix:** All read at the last of their claims.

**Cost:** A copy waits for its partners' claims.

**Test:** `TestTablesThatAreCopiedTogetherAreOfOneMoment`.
