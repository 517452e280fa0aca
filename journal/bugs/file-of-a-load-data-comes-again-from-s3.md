# The file of a LOAD DATA job comes again from S3

**Found by** a developer, a model, by reading the code.

**Showed** An import of the same bytes from a store loaded them a second time.

**Cause** An ETag cannot be compared with a sum, and the client's first bytes were not recorded.

**Fix** They are, so the object is judged like any other with that size and beginning.

**Cost** One more field in the job and one more digest, from cluster version 6 on. A correction with the same size and first 64 KiB needs `reload`.

**Test** `TestBytesUnderAnotherETagAreNotLoadedTwice`.
