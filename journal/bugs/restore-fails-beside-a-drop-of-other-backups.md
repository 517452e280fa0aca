# A restore failed beside a DROP BACKUPS of other backups

**Found by** a tester (a model), who ran SHOW BACKUPS in a loop beside backups, drops and faults. 0.8.0 has it too.

**Showed.** SHOW BACKUPS and a second DROP BACKUPS got 1105 for an old manifest that went while they read. On S3, so did a RESTORE of the latest backup. Nothing was lost.

**Cause.** The list failed for any manifest that it could not find. A restore allowed for that, but S3 is asked twice, and a file that goes between the two requests gave another error.

**Fix.** A small file that changes once it is open is opened again. The list begins again when a manifest has gone, and keeps those that it has read.
Leaving that manifest out was rejected: a new backup may have followed it just before, and a drop that saw neither would remove the start of their chain.

**Cost.** One more listing for each such manifest.

**Tests.** `TestADropFailsNoReaderOfOtherBackups` and `TestAListThatMissesABackupHasThoseThatCameBeforeItWent`.
