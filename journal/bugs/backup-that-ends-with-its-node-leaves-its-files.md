# A backup or an export that ends with its node leaves its files

**Found by** a developer and a tester (models), by reading.

**Showed** The files of a backup that was cancelled as its node died stayed for good. So did those of one whose base was dropped. An export's marker refused the same export when it was sent again, as after an upgrade.

**Cause.** Only the coordinator cleaned up, and only it knew the backup's token.

**Fix.** The catalog notes the token before the first file. The next BACKUP, SHOW BACKUPS or DROP BACKUPS at the place removes what ended jobs have left. An export clears a folder that has only the marker and files of one that does not run, if the last export to that URL has failed. That needs no note, so it also works for an earlier release's.

**Cost.** Two more writes to the catalog for a backup. Those statements wait up to 10 s for a store that does not answer. Files stay if the last one may yet arrive.

**Test.** `TestABackupThatEndsWithItsNodeLeavesNoFiles`, `TestABackupWhoseBaseIsDroppedLeavesNoFiles`, `TestAnExportThatEndsWithItsNodeCanBeSentAgain`.
