# A backup that had failed stayed listed

**Found by** a developer (a model), by reading.

**Showed** as a failed BACKUP that SHOW BACKUPS lists, if the store took its manifest and then failed the job and the removal alike.

**Cause.** Any error from that write on counted as a failure, and the removal was tried once.

**Fix.** A job whose last write fails reads that file back, and succeeds if it is there. So does an export. If the last listing fails, the base's manifest is read instead. A removal goes on through an outage of up to ten minutes.

**Open.** If the store takes the manifest and then answers nothing, the job cannot tell that from a manifest that never came. Success would promise a backup that may not exist, and waiting would never end, so it fails. The backup that stays is whole. Hiding it would take a second file, whose write has the same doubt.

**Cost.** None in a job that meets no fault.

**Test.** `TestAJobWhoseLastFileHasArrivedSucceeds`. `TestABackupThatHasFailedIsNotListed` is expected to fail.
