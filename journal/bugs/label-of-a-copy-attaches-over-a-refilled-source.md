# The label of a copy attaches over a refilled source

**Found by** a tester, a model, in the part review.

**Showed** The source was emptied by a DELETE with a WHERE, or had loaded other rows of the same file.

**Cause** The check knew only a bare DELETE, and took any mark of a file.

**Fix** It asks whether a row is left in the range that the copy read, and compares the filters.

**Cost** One more read.

**Test** `TestALabelDoesNotVouchForOtherRowsOfItsSource`.
