# DROP BACKUPS beside a failed backup left none

**Found by:** a tester (a model).

**Showed:** The store took a backup's manifest and then failed, and so did the job. DROP BACKUPS took that manifest for the last backup and removed the one before. The job then took its manifest back.

**Cause:** The drop relied on a manifest that its job could still withdraw.

**Fix:** The drop marks the backup that it relies on and then looks for a mark of withdrawal, and the job does the reverse. One that is marked as kept stays, and it is whole. Asking the catalog was dropped, since the backup may be another cluster's, and a conditional create, since some stores ignore the condition.

**Cost:** A drop makes one more write and two more reads for each scope. A failed job's backup may stay. The backup format is now 4.

**Test:** `TestADropBesideAFailedBackupLeavesOne`.
