# An interrupted DROP BACKUPS left the rows in the store for good

**Found by:** a tester (a model).

**Showed:** A node crashed after it had removed the manifests. Sent again, the statement succeeded, and the files of rows stayed.

**Cause:** The list of folders to remove was only in memory.

**Fix:** Each manifest is copied to `dropping/` before it is removed. Every drop finishes what it finds there. On a full disk it goes on without the copy.

**Cost:** One more write and removal for each dropped backup.

**Test:** `TestTheNextDropFinishesOneThatWasInterrupted`.
