# A member deletes the marks of other containers' members

**Found by** a tester (a model), part "scale".

**Showed** Members that shared /dev/shm, but not their folders, lost the evidence of how current their disks were.

**Cause.** A starting member removed every mark whose owner's folder it could not see.

**Fix.** A running member holds a lock on its mark, which is then left alone. One that is down can still lose its mark so, and then acts as after a reboot.

**Test.** `TestAFileOutlastsItsFolderButNotItsCluster`.
