# A night at a cut-off node lands beside its replacement

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A plain import went to a node that was cut off. A `replace_where` was confirmed by another node 2 s later. When the link healed the first succeeded too, and both editions were stored.

**Cause** (read). `session.CheckNotPassed` looks only at statements that lay in their socket, and a cut-off node reads its socket on time.

**Fix.** None yet. 0.8.0 has the bug too.

**Test.** `TestANightAtACutOffNodeDoesNotLandBesideItsReplacement`, expected to fail.
