# accept-loss dropped a constraint and never said so

**Found by:** a tester (a model), part "operator".

**Showed:** If another table could not be mended, only that error was shown, and the next run listed nothing. No release has this.

**Cause:** The list was kept only by the statement.

**Fix:** The catalog keeps it from before the drop until an acceptance has ended. An error also names the constraints and the lost jobs.

**Cost:** Until an upgrade is finished, only the error has them.

**Test:** `TestALossThatTakesTwoTriesToAcceptHidesNothing`.
