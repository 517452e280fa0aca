# Backups stalled once all earlier ones were dropped

**Found by:** a tester (a model), part "backup".

**Showed:** Every backup to the folder was aborted in its last phase.

**Cause:** The claims of ids outlive their backups, and were tried one by one from 1.

**Fix:** After one claim that is taken, the backup lists them and goes on above the highest.

**Cost:** None.

**Test:** `TestTheIDsOfDroppedBackupsAreNotTriedOneByOne`.
