# Damage that one node found by the ETag loaded on the next

**Found by** a tester (a model), who tried [the fix](damaged-object-with-only-an-etag-loads.md).

**Showed** as a wrong price in a job that succeeded, after one of its nodes had logged the mismatch.

**Cause.** Each node knew only from its own reads that the bucket's ETags are sums, and the error moved the task to a node that had read none.

**Fix.** Damage that two downloads agree on fails the job, and moves no task. A node that does not know [still loads it](damaged-object-with-only-an-etag-loads.md) if it is asked first.

**Cost.** A proxy that always damages one node's downloads alike fails the job too.

**Test.** `TestAnETagThatIsAnMD5SumIsChecked`.
