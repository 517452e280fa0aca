# An UNDO doubled a file of an emptied dump

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A restored dump was emptied, and loaded one of its old files. An UNDO then brought that file's rows back beside it.

**Cause.** The undo reopened the doubt for later imports, but did not ask about those in between.

**Fix.** The first import of a file that is older than the ended doubt leaves an event. An UNDO that reopens the doubt needs `reload` while rows of imports from then on are left (cf1ded03).

**Cost.** A file that was touched after the dump still passes, since a dump has no record of files.

**Test.** `TestAnUndoDoesNotDoubleAFileOfAnEmptiedDump`.
