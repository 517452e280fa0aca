# A label attaches for rows that the table does not have

**Found by** the model that wrote the code, by reading it.

**Showed** A label attached though its file had other bytes by then, or though rows that it had skipped went with the undo of an INSERT's job.

**Cause** The label stood only for its statement, and only the undo of an import left a record.

**Fix** The files are listed again, and each must be one that the table has loaded. An undone INSERT is recorded too.

**Cost** To attach takes a listing, and reads local files that were touched.

**Test** `TestALabelDoesNotVouchForAFileThatWasOverwrittenOrCameLate` and `TestALabelDoesNotVouchForRowsThatWentWithAStatementsJob`.

The first fix refused every label after `accept-loss`, which may take the records of files. `TestALostNightIsNamedAndNoLongerVouchedFor` showed that. There the file's time now decides.
