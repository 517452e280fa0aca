# label-attaches-over-rows-that-the-table-lacks

- **Found by** two testers, which are models, in four ways.
- **Showed:** a labelled import reported success over a late file if its job still ran, if another file of its manifest had been archived, or if a later night's import had read the file under another WHERE. It also attached to a job that an earlier UNDO then took back.
- **Cause:** each was an unknown that counted as yes. A running job was not checked, any missing file stood for an empty listing, any mark vouched for a file, and a statement that attaches has no ticket and so waited for none.
- **Fix:** a running job is checked against its plan. The listing gives the files that are left. A mark vouches only if it is the job's own or `skip_loaded` would accept it, and any other file must have no row that the WHERE keeps. The statement waits for earlier UNDO, TRUNCATE, DROP and RENAME, and is submitted again if they free its label. One that removes or overwrites rows gets 1213 instead, since it would pass later imports.
- **Cost:** one more read of the catalog for each attach. A detached repeat waits until the first job has listed its files, or until a copy of a changed source has ended. Under a WHERE, the client's node reads the files that only other nights have read.
- **Test:** `TestALabelChecksTheFilesThatAreLeft`, `TestALabelWithAWhereVouchesOnlyForItsOwnRows`, `TestALabelChecksAJobThatStillRuns`, `TestALabelWaitsForWhatMayFreeIt`.
