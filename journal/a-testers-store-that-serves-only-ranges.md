# A tester's store that serves only ranges

The script of [a Parquet import that starved itself](bugs/parquet-import-starves-itself-under-slowdown.md) holds on 0.8.0, and failed with `EOF` once [a failing store no longer switched a check off](bugs/a-failing-store-switches-a-check-off.md).

The first guess was that the starvation had come back. It had not: the script also failed with its trigger left out.

Its stand-in for the store answers HEAD with 501, and drops the connection on a GET that has no Range. When HEAD gives no answer, a node begins a download of the whole object, since only that reply says whether there is a checksum.

The second guess was that only the stand-in needed mending. It is unlike S3, which has HEAD and whose Range is optional, and with that request served the script held in 3 runs of 3. But a second tester (a model) found that failing is not the only safe answer, and 0.8.0 loaded from such a store.

| Option | Verdict |
|---|---|
| Take a refused HEAD for "no checksum", as 0.8.0 did | A damaged object loads with no warning. |
| Ask for a range that covers the object | Amazon then gives the checksum, but Ceph and MinIO give none for a range, so its absence proves nothing. |
| Treat that download as a question which the store may lack | Chosen. |

If the store hangs up on it eight times, over about three seconds, while it serves the first byte, the object is unchecked and the job has a warning. So it is at once if the store refuses the download for good. This holds only if neither the listing nor the ETag shows a checksum.

**Cost.** A store that refuses HEAD gets one more request for each such object.

**Test.** `TestAStoreThatServesOnlyRangesLeavesAnObjectUnchecked`. The script holds unchanged.
