# An UNDO took an import with a lower id for an earlier one

**Found by** a tester, which was a model, on real processes.

**Showed.** A DELETE passed an import that was listing its files. The import loaded the night again, and the DELETE's undo doubled it.

**Cause.** For an inherited file, or one that had only its name left, the undo went by job ids.

**Fix.** It asks the catalog when such a job was published (c3cb0e03).
I also held an import and an undo at each of eleven steps while the other ran, since a correction's quick look uses its snapshot. None doubled the night: each finds the other among its rivals.

**Cost.** One or two reads of the catalog for each such job.

**Test.** `TestAnUndoMeetsAnImportThatWasSentBeforeItsRemoval`, `TestAnUndoAndAnImportNeverBothBringANightBack`.
