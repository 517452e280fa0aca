# One gateway's slow link stopped every node's batches

**Found by** a tester (a model), in an earlier fix that was never released.

**Showed.** One node had a link of 1 Mbit/s, and batches of 2 MB. Batches of five rows on the other nodes took 30 s, or got 1297 after a minute.

**Cause.** A tick fetched its members' entries with no limit but its own, and the slow batches boarded first again after each timeout.

**Fix.** A tick waits 5 s for entries. A gateway that takes longer is tardy: its batches board only once the loader has fetched their entries beside the ticks. The slowest sound batch then took 6.5 s.
To have such a gateway enclose its entries was not built: a slow loader finds every gateway tardy, and would again get a whole burst at once.

**Cost.** One aborted tick, and another if the link is still slow after a minute with no slow fetch. The loader holds about one more tick's entries.

**Test.** `TestAGatewayThatIsSlowToSendEntriesHoldsUpOneTickOnly` in test/virtual.
