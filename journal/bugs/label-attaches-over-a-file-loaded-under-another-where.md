# A label attached over a file that another WHERE had loaded

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A manifest's file was exchanged for an older one of the same size, which had been loaded under another WHERE. The label attached, and that file's other rows never loaded.

**Cause.** A WHERE's hash changes with the clock or a column's type, and a restored job has another id. So `mayPrecede` (95fefddc) took any earlier load of a file for the label's own.

**Fix.** A job records its WHERE's hash, which backups keep with the label (04933c38). A load vouches only under that hash or today's.

**Cost.** A label from before 0.9.0 has no such record. If it has a WHERE, and has skipped files or been restored, it first still took any earlier load. `mayPrecede` is now gone (64ea4c40), so such a label is refused once its WHERE's hash has changed.

**Test.** `TestALabelDoesNotAttachOverAFileThatAnotherWhereLoaded`, `TestAnOldLabelDoesNotAttachOverAFileThatAnotherWhereLoaded`, and against needless refusals `TestALabelAttachesAlthoughItsWhereIsNoLongerRecognized`.
