# A burst of late corrections is refused

**Found by** a model, which tested [the timestamp of an arrival](../the-timestamp-of-an-arrival.md).

**Showed.** 60 corrections of different keys reached a node that stood still for 0.15 s. Of 180 in three rounds, 103 got 1297.

**Cause.** Each needs a number of its own from within 20 ms of its arrival, and the oracle kept one for each millisecond. The rest were in doubt, and were refused for their fellows.

**Fix.** It keeps 16, which is enough for over 300 that arrive together. They are spread over a long gap too, and the counter is renewed before a gap could run past its last number.

**Cost.** A catalog that nobody writes to renews its counter every minute. That used to be an election, after which every row counted as just locked. It is now a plain write.

**Test.** `TestABurstOfLateCorrectionsIsNotRefused`, `TestANewCounterIsNoElection`.
