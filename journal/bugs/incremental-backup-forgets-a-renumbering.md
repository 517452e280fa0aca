# An incremental backup forgets a renumbering

**Found by** a tester, a model, in the part operator.

**Showed** A source was copied, backed up, renumbered and backed up again. Once restored, it was copied twice.

**Cause** A backup of a table with no new load took over its base's summary of the history.

**Fix** Each backup reads the summary anew.

**Cost** A few reads for each table.

**Test** `TestASecondCopyOfARenumberedTableIsRefused`.
