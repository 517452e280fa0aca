# A sound object was called damaged in a bucket of mixed ETags

**Found by** a tester (a model), who tried [the fix](damaged-object-with-only-an-etag-loads.md) on a mock.

**Showed** as a refusal of an appended object, with an ETag as Alibaba's OSS gives it.

**Cause.** One match stood for all of a bucket's ETags of 32 digits.

**Fix.** Only S3's own form counts, which has no capitals. A store that mixes sums and others in that very form would still be refused.

**Cost.** The ETags of OSS go unchecked.

**Test.** `TestAnETagThatIsAnMD5SumIsChecked`.
