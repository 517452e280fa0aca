# An export finds its table after its privilege check

**Found by:** a tester (a model), part backup, by reading.

**Showed:** After a REVOKE and a RENAME, an export or a backup that had not yet begun wrote out a table that its user could never read.

**Cause:** Privileges were checked at the statement, and the name was resolved at the snapshot.

**Fix:** They are checked again at the snapshot.

**Cost:** One read of the accounts for each job.

**Test:** `TestAJobReadsNoTableThatGotItsNameAfterARevoke`.
