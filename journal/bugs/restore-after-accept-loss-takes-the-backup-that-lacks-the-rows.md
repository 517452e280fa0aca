# After a loss, RESTORE took the backup that lacked the rows

**Found by:** a tester (a model), part "caveats".

**Showed:** A scheduled backup ran between `accept-loss` and RESTORE, which then succeeded with half the rows.

**Cause:** A backup did not record the loss.

**Fix:** `Entry.LostAt` does. If the folder also has a backup from before, RESTORE asks for `backup =`.

**Cost:** The operator must choose.

**Test:** `TestABackupAfterALossIsNotTakenUnasked`.
