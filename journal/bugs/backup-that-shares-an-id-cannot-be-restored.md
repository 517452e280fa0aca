# A backup that shared its id could not be restored

**Found by:** a tester (a model), part "backup".

**Showed:** On a store that ignores `If-None-Match`, two backups got one id, and only one could be named.

**Cause:** `Find` took the last manifest with the id, whatever it held.

**Fix:** It takes the latest that holds what is wanted.

**Cost:** None.

**Test:** `TestEachBackupThatSharesAnIDIsFound`.
