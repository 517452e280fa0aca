# A backup that had failed stayed listed

**Found by** a developer (a model), by reading.

**Showed** as a failed BACKUP that SHOW BACKUPS lists, if the store took its manifest and then failed the job and the removal alike.

**Cause.** Any error from that write on counted as a failure, and the removal was tried once.

**Fix.** A job whose last write fails reads that file back, and succeeds if it is there. So does an export. If the last listing fails, the base's manifest is read instead. A removal goes on through an outage of up to ten minutes.

If the store takes the manifest and then answers nothing, the job cannot tell that from a manifest that never came, so it fails. The catalog [keeps a note](backup-that-ends-with-its-node-leaves-its-files.md) of it, and the next BACKUP, SHOW BACKUPS or DROP BACKUPS withdraws the manifest before it looks. Until then another cluster may list the backup, which is whole.

**Cost.** None in a job that meets no fault.

**Test.** `TestAJobWhoseLastFileHasArrivedSucceeds`, `TestABackupThatHasFailedIsNotListed`.
