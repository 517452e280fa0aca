# label-with-a-where-stops-attaching

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** a labelled import with a WHERE was refused over its own files after a restore, or after an ALTER if it had skipped them.
- **Cause:** a mark had to have the id of the job, which a restore changes, or the Filter of the statement, which the clock or a type changes.
- **Fix:** a mark of no later job also counts, for a file that is older than the job, if those files have the number and size that the job listed.
- **Cost:** none. Such a label is still refused if some of those files have been cleared away or touched.
- **Test:** `TestALabelAttachesAlthoughItsWhereIsNoLongerRecognized`.
