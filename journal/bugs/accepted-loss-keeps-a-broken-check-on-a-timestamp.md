# An accepted loss kept a broken CHECK of TIMESTAMPs

**Found by:** a tester (a model), part "operator".

**Showed:** `delivered >= sent` stayed over a row that broke it, and CHECK TABLE said OK.

**Cause:** Every CHECK that read a TIMESTAMP was passed over.

**Fix:** Only one that depends on the zone is, as in a restore.

**Cost:** None.

**Test:** `TestALossThatTakesTwoTriesToAcceptHidesNothing`.
