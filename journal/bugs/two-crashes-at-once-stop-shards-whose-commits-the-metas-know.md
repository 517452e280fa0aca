# Two nodes that crash together wait for each other

**Found by:** a tester (a model), part "caveats".

**Showed:** One came back on its current disk, and the shards waited for the other.

**Cause:** Nothing shows that the restarted disk is current.

**Fix:** None. The tester proposed that a replica go on if its log reaches the metas' marks, and the simulation shows that this loses confirmed data: an entry is committed, applied and read before they hear of it. `TestTheMetasMarksCannotSpareAnAbsentReplica` goes on from a log that reaches the marks, beside an old and an empty disk, and overwrites a committed entry. Not tried: have every replica mark its log in its machine's memory before it acknowledges an entry or votes. That would cover a crash of the process, though no reboot.

**Cost:** The shards wait until the absent node is started or given up.

**Test:** `TestOneOfTwoReplicasThatCrashedTogetherIsEnough`, which is expected to fail.
