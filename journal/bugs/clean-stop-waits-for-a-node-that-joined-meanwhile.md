# A cleanly stopped node waited for one that had joined meanwhile

**Found by:** a tester (a model), part "core".

**Showed:** Its shards served nobody until that node returned or was given up.

**Cause:** A clean stop recorded cutoffs only for the voters of that moment.

**Fix:** It also records one for everyone, from cluster version 6 on. The next process turns that into a cutoff for each present peer, and hears nobody until the catalog has that.

**Cost:** One write to the catalog at a start.

**Test:** `TestAReplicaThatStoppedCleanlyNeedsNoPeerThatJoinedMeanwhile`.
