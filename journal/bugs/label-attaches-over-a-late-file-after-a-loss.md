# A label attaches over a late file after a loss

**Found by** a tester, a model, in the part operator.

**Showed** After `accept-loss`, a label attached though its wildcard matched a file that had been moved there later.

**Cause** Where the history had a gap, any file that was older than the job passed for one of its own.

**Fix** The time counts only if the files have the number and the size of those that the job listed.

**Cost** After such a loss a label is refused if only some of its files are left.

**Test** `TestALabelDoesNotVouchForALateFileThatAGapMayHide`.
