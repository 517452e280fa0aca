# A pipeline of files with no header wanted the fields that SET fills

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** Each file failed for a missing field, though IMPORT with the same text loaded it.

**Cause.** CREATE PIPELINE stores the table's order as a column list, and a file must have every field of a list.

**Fix.** The statement says that this list is only implied, so its files are read as with none.

**Cost.** One more field in a job's statement.

**Test.** `TestFilesWithNoHeaderMayLeaveOutWhatSetFills`.
