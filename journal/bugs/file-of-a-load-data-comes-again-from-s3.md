# The file of a LOAD DATA job comes again from S3

**Found by** a developer, a model, by reading the code.

**Showed** An import of the same bytes from a store loaded them a second time.

**Cause** An ETag cannot be compared with a sum, and the client's first bytes were not recorded.

**Fix** They are, so the object is judged like any other with that size and beginning. A file on the server is still told apart by its sum. At first it was not, and a tester, a model, found its correction refused.

**Cost** One more field in the job and two more digests, from cluster version 6 on. A correction from a store or a client, with the same size and first 64 KiB, may need `reload`.

**Test** `TestBytesUnderAnotherETagAreNotLoadedTwice` and `TestSumsTellALocalCorrectionFromTheFileOfALoadData`.
