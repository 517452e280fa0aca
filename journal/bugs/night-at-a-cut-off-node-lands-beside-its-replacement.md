# A night at a cut-off node lands beside its replacement

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A plain import went to a node that was cut off. A `replace_where` was confirmed by another node 2 s later. When the link healed the first succeeded too, and both editions were stored.

**Cause.** Only a statement that had lain in its socket counted as late, and a cut-off node reads its socket on time.

**Fix.** Any import that is late has [the number of its arrival](../the-timestamp-of-an-arrival.md), and the write that accepts it refuses it if its replacement has begun.

**Cost.** It gets 1213 then, as a batch does that was passed while its node was silent.

**Test.** `TestANightAtACutOffNodeDoesNotLandBesideItsReplacement`.
