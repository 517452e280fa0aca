# A long correction is refused after a stall

**Found by** a model, which tested [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** Beside a feed, a correction whose text took two TCP segments reached a node that stood still for 0.3 s. It got 1297 in 3 tries of 6, and a short one in none.

**Cause.** Only a command of one segment has the kernel's date. Any other is in doubt, although the last segment is its arrival if no bytes follow it.

**Fix.** The last segment dates a command if nothing lies behind it in the socket or in the gateway's buffers. TLS does not tell what it has read ahead, so it is now given one record at a time.

**Cost.** One more system call for a command that came while its process stood still, and one more read of a buffer for each TLS record.

**Tests.** `TestALongCorrectionOnANodeThatStallsIsNotRefused`, `TestOnlyARequestThatHasTheLastSegmentIsDatedExactly`.
