# A label is refused after its file was renamed

**Found by** a tester, a model, in the part review.

**Showed** A repeated label failed once `a.csv` had become `a.done.csv` within its wildcard.

**Cause** The check of its files went by name and bytes.

**Fix** The bytes alone count, if that job read them and no more files match than before.

**Cost** None.

**Test** `TestALabelAttachesAfterItsFileWasRenamed`.
