# A file with no header loads twice after a column is dropped

**Found by** a tester, a model, in the part core.

**Showed** After a column before the key was dropped and another added, the file loaded again under other keys.

**Cause** The Reading did not cover which field fills the key.

**Fix** With no header, it does.

**Cost** None.

**Test** `TestAFileWithNoHeaderIsRefusedOnceItsKeyComesFromAnotherField`.
