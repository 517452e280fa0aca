# A tester's store that serves only ranges

The script of [a Parquet import that starved itself](bugs/parquet-import-starves-itself-under-slowdown.md) holds on 0.8.0, and has failed with `EOF` since [a failing store no longer switches a check off](bugs/a-failing-store-switches-a-check-off.md).

The first guess was that the starvation had come back. It has not: the script also fails with its trigger left out.

Its stand-in for the store answers HEAD with 501, and drops the connection on a GET that has no Range. When HEAD gives no answer, a node now begins a download of the whole object, since only that reply says whether there is a checksum. Every real store serves that request.

With three lines added to serve it, and the same limit of 8 requests, the script held in 3 runs of 3. So the stand-in is wrong, and the code stays. To take a refused HEAD for "no checksum" would let damaged bytes load again.
