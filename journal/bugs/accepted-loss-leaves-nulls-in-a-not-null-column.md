# After an accepted loss, a NOT NULL column held NULLs

**Found by:** a tester (a model), part "caveats".

**Showed:** The remaining replica was older than the UPDATE that filled the column. CHECK TABLE said OK.

**Cause:** Nothing proved constraints again after a loss, and CHECK TABLE did not judge NOT NULL.

**Fix:** A table with constraints stays out of service until they are proved again. One that the rows break is dropped and listed, since queries rely on it, and the rows cannot be corrected while the table is stopped. CHECK TABLE judges NOT NULL.

**Cost:** CHECK TABLE reads each NOT NULL column once more.

**Test:** `TestAnAcceptedLossProvesIndexesAndConstraintsAgain`.
