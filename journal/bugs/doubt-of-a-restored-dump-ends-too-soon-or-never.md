# doubt-of-a-restored-dump-ends-too-soon-or-never

- **Found by** two testers, which are models.
- **Showed:** a restored table was emptied, got one batch, and had its DELETE undone. Its old files then loaded twice. And after `mark_loaded`, it refused every upload for good.
- **Cause:** a load of the empty table ended the Gap, and no undo brought it back. An upload has no time, which counted as older than the restore.
- **Fix:** an undo of an earlier removal reopens the Gap. An upload counts as written when it came.
- **Cost:** each undo that restores rows reads the ledger's events.
- **Test:** `TestAnUndoReopensTheDoubtOfARestoredDump`, `TestARestoredDumpTakesUploadsOnceItsFilesAreMarked`.
