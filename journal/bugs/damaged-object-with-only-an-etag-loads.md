# A damaged object loaded if it had only an ETag, or uneven parts

**Found by** a tester (a model), part "caveats", beside [the damaged download](damaged-download-loads-though-the-store-has-its-checksum.md).

**Showed** as a changed byte that was stored, though the ETag was the MD5 sum of the right ones. So it was under a composite checksum whose parts differed in size.

**Cause.** Pieces can add up neither kind of sum, and an ETag need not be one.

**Fix.** A download of a whole object asks where each part ends, and checks either. Pieces still add up a CRC. The first also downloads all of the object, to learn what they must add up to.

Some stores give 32 other digits with no sign of it, so failing every mismatch would lock them out. A mismatch counts if Amazon's S3 has answered, if another ETag of the bucket has matched on that node, or if a second download differs.

**Open.** Where none holds, lasting damage looks just like an ETag that is no sum, and loads. [Asking its neighbours](small-import-downloads-its-neighbours.md) was tried and undone. `TestLastingDamageIsFoundByANodeThatHasSeenNoETagMatch` is expected to fail.

**Cost.** Each such object is hashed, and each part takes a request. One that is read in pieces or by ranges is downloaded once more, by one node. So is each object of a store whose ETags only look like sums.

**Test.** `TestAnETagThatIsAnMD5SumIsChecked`, `TestAnUploadInPartsIsCheckedToo`. They use a mock and versitygw, not AWS.
