# `status` lists no problem while imports lack room

**Found by** a tester (a model), part "operator".

**Showed** Every import failed with `no_space`, and the cluster was called healthy.

**Cause.** A node's report had its free bytes, but nothing judged them.

**Fix.** A node says whether its disk is down to the jobs' reserve. It is a problem if some shard has no majority with room.

**Test.** `TestStatusSaysThatImportsLackRoom`.
