# RESTORE read any backup without SELECT

**Found by:** a tester (a model), part "caveats".

**Showed:** An account with FILE restored others' tables into its own database.

**Cause:** Only the new name was checked.

**Fix:** RESTORE needs SELECT on the name in the backup.

**Cost:** Accounts that restore may need that grant.

**Test:** `TestARestoreNeedsSelectOnTheNameInTheBackup`.
