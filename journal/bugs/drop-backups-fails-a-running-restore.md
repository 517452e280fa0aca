# DROP BACKUPS fails a running restore

**Found by** a tester (a model).

**Showed** The restore failed with "the backup is damaged".

**Cause.** A drop went only by the manifests.

**Fix.** It spares the backups that the cluster's restores and their dry runs read, with their chains. A restore whose backup has gone all the same, as by another cluster's drop, says so.

**Cost.** A drop reads the list of jobs.

**Test.** `TestADropSparesTheChainThatIsBeingRestored`, `TestARestoreSaysThatItsBackupWasDropped`.
