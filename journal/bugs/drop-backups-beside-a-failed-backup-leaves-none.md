# DROP BACKUPS beside a failed backup left none

**Found by:** a tester (a model).

**Showed:** The store took a backup's manifest and then failed, and so did the job. DROP BACKUPS took that manifest for the last backup and removed the one before. The job then took its manifest back.

**Cause:** The drop relied on a manifest that its job could still withdraw.

**Fix:** A backup has a mark that lets its job withdraw it. The drop removes that mark from the backup that it relies on, and then looks for a mark of withdrawal. The job does the reverse. A backup without the first mark stays, and it is whole. At first the drop wrote a mark, and a second tester (a model) found that it then freed nothing on a full disk. Asking the catalog was dropped, since the backup may be another cluster's, and a conditional create, since some stores ignore the condition.

**Cost:** A backup makes one more write, and a drop a removal and two reads for each scope. A failed job's backup may stay. The backup format is now 4.

**Test:** `TestADropBesideAFailedBackupLeavesOne`, `TestADropMakesRoomOnAFullDisk`.
