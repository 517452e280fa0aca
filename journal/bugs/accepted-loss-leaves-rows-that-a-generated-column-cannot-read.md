# An accepted loss left rows on which a generated column fails

**Found by:** a tester (a model), part "operator".

**Showed:** `accept-loss` succeeded, and reads and backups of the table then failed.

**Cause:** The migration had proved the expression of rows that were lost since.

**Fix:** A table with a generated column is checked again. `accept-loss` fails and names the column, which can be dropped.

**Cost:** One more scan after a loss.

**Test:** `TestAnAcceptedLossNamesAGeneratedColumnThatOlderRowsHaveNoValueFor`.
