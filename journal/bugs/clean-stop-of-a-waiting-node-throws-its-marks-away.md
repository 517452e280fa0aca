# A clean stop of a waiting node threw its marks away

**Found by** a tester (a model), who reviewed b86cf879.

**Showed** Two nodes on current disks waited for the third.

**Cause.** A node cleared its marks as it stopped, and a replica that waits records no cutoff either.

**Fix.** The marks stay. Each opening of the logs replaces them.

**Test.** `TestAWaitingNodeKeepsItsMarksThroughACleanStop`, `TestAnOldDiskGetsNoMarkFromARestart`.
