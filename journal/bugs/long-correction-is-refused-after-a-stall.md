# A long correction is refused after a stall

**Found by** a model, which tested [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** Beside a feed, a correction whose text took two TCP segments reached a node that stood still for 0.3 s. It got 1297 in 3 tries of 6, and a short one in none.

**Cause.** Only a command of one segment has the kernel's date. Any other is in doubt, although the last segment is its arrival if no bytes follow it.

**Open.** The gateway would have to know that nothing lies behind the command in the socket, in TLS or in its own buffer. That has not been tried. The refusal changes nothing.

**Test.** `TestALongCorrectionOnANodeThatStallsIsNotRefused` is expected to fail.
