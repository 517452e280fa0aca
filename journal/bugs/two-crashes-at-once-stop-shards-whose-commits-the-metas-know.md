# Two nodes that crash together wait for each other

**Found by:** a tester (a model), part "caveats".

**Showed:** One came back on its current disk, and the shards waited for the other.

**Cause:** Nothing shows that the restarted disk is current.

**First attempt:** The tester proposed that a replica go on if its log reaches the metas' marks. The simulation shows that this loses confirmed data, since an entry is committed, applied and read before they hear of it: `TestTheMetasMarksCannotSpareAnAbsentReplica`.

**Fix:** Each replica that has forgotten nothing marks its log in its machine's memory before it acknowledges or votes. The next process trusts a disk that reaches the mark, if the catalog says that the mark's process was the node's last, and that process no longer holds the file.
The simulation moves nodes between two machines, reboots them, gives them old and empty disks, and crashes them between a write and its mark. 20,000 schedules, and 6,000 with moves of the shard, lost nothing. Without any one of three rules it loses a committed entry, at the latest by seed 89.

**Cost:** One write to memory for each write of a log. After a reboot no mark is left, and the shard waits as before: a current disk then looks just like an old one.

**Test:** `TestOneOfTwoNodesThatCrashedTogetherIsEnough`, `TestOnlyADiskThatReachesItsOwnMarkSparesAnAbsentReplica`, `TestTheSimulationNeedsEachRule`.
Two older tests killed all nodes and expected two of them to wait for the third. They now also empty the marks, as a power cut does: `TestStatusNamesTheNodeThatAPowerCutHasLeftDown` and `TestAStoreDamagedAtTheStartIsRebuiltWhenItsNodeStartsLast`.
