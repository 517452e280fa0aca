# A throttled key held up all of a node's reads

**Found by:** a tester (a model), as a lead from reading the code. A developer (a model) showed it in a unit test.

**Showed:** While a store answered SlowDown for only some keys, the node's reads of all other keys waited, until those gave up after 30 s.

**Cause:** The node probes a throttling store with its oldest request, and the others queue behind that.

**Fix:** Once the oldest has been refused 24 times, each probe also lets the least refused request go.

**Cost:** A store that refuses everything gets twice the probes after about 4 s. Other keys still wait for those first seconds.

**Test:** `TestThrottledKeysHoldUpNoOthers`.
