# A label takes an overwritten file for a renamed one

**Found by** a tester, a model, in the part review.

**Showed** A label attached after one of its files had got the bytes of another of them. 0.6.0 does the same.

**Cause** [A renamed file](label-is-refused-after-its-file-was-renamed.md) is known by its bytes alone.

**Fix** A file with rows does not pass for renamed if another listed file has its bytes. A tester, a model, found that the first fix refused files with only a header too.

**Cost** After a rename, the local files of the same size are read too, and one of each set of twins as far as its first rows. If a job read identical files with rows, its label is refused once one of them is renamed.

**Test** `TestALabelDoesNotVouchForAFileThatGotAnothersBytes` and `TestRenamedPartsWithoutRowsKeepTheirLabel`.
