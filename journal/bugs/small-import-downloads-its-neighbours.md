# A small import downloaded its neighbours

**Found by** a tester (a model), who tried a fix on a mock.

**Showed** as a file of five bytes that waited for a large object in another folder, or was called damaged because of a README beside it.

**Cause.** On a mismatch, a node read other objects to learn whether the bucket's ETags are sums.

**Fix.** That search is gone. An import reads only what it names.

**Cost.** A node that has seen no ETag match [misses lasting damage](damaged-object-with-only-an-etag-loads.md).

**Test.** `TestAnETagThatIsAnMD5SumIsChecked`, whose store refuses to be asked for anything else.
