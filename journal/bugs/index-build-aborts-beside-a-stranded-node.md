# An index build aborted beside a stranded node

**Found by** a tester (a model), on real processes. 0.8.0 has it too.

**Showed.** One node of five lost its links to two or three others. A small CREATE INDEX on a healthy node then aborted after 70 s, for "no progress".

**Cause.** The coordinator asked that node to log a slice's outcome, and the node passed it on for the shards that it no longer led. It kept trying for as long as the coordinator waited, and answered pings meanwhile. So no failure was noted, and the next try went to it again.

**Fix.** A node that proposes for another gives up once it has heard from no other replica of the shard for 3 s, by the rule that relays of reads already had. The caller then asks another replica. Ticks take the same path.

**Test.** `TestAnIndexIsBuiltBesideAStrandedNode`.
