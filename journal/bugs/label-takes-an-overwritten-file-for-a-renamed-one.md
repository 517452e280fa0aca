# A label takes an overwritten file for a renamed one

**Found by** a tester, a model, in the part review.

**Showed** A label attached after one of its files had got the bytes of another of them. 0.6.0 does the same.

**Cause** [A renamed file](label-is-refused-after-its-file-was-renamed.md) is known by its bytes alone.

**Fix** Open, and not tried. It needs the sums of the files that kept their names.

**Cost** None.

**Test** `TestALabelDoesNotVouchForAFileThatGotAnothersBytes`, an expected failure.
