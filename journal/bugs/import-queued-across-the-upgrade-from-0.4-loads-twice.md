# An import that was queued under 0.4 loads twice

**Found by** a tester, a model, in the part operator.

**Showed** `skip_loaded` loaded its file again after the upgrade.

**Cause** The old plan has no sum of the file, so the job left no digest that a later one would look for.

**Fix** Such a file is recorded by its name and time, as 0.4 did.

**Cost** None.

**Test** `TestAFileWithNoSumIsRecordedAsItsReleaseWouldHave`.
