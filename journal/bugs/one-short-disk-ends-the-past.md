# One disk that was short for 45 s ended every UNDO and UNDROP

**Found by:** a tester (a model).

**Showed:** Other data left one of three disks with 1.9 GiB. A past of a few KB was given up for the whole cluster, and `status` said nothing.

**Cause:** Any node under its reserve had the retention cut to two minutes, whatever that freed.

**Fix:** A short node measures what dropped tables and indexes, deletions, retirements and overwritten versions take on its disk. It asks for the oldest to go until twice its lack is covered, and for nothing if all is under an eighth of its free room. What it has asked for counts as room until it has had a minute in which to go: at first it did not, and a second tester (a model) lost a table that was dropped later. `status` says so for ten minutes.

**Cost:** A short node walks its garbage queues once a minute. The sizes are estimates. No past is given up for a disk while versions are mixed.

**Test:** `TestAShortDiskKeepsAPastThatTakesLittle`, `TestAFullDiskGivesUpEachKindOfPast`, `TestThePastIsGivenUpOldestFirstAndOnlyForAGain`. Two older tests required the past to go for any short disk. They now give it something to free, and require the exact safe point and the line in the status.
