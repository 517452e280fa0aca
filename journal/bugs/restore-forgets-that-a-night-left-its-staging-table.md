# A restore forgets that a night left its staging table

**Found by** a tester, a model, in the part operator.

**Showed** A night's copy was undone, and the staging table emptied. Once either table was restored, the next night's copy made `skip_loaded` leave the first out.

**Cause** The guard went by the target's undos and the source's last change, and a backup has neither.

**Fix** A copy [asks the source which nights it has lost](night-that-was-never-copied-counts-as-loaded.md), and a backup keeps that.

**Cost** An incremental backup writes the whole history of a table that has been emptied.

**Test** `TestANightThatWasNeverCopiedDoesNotPassForLoaded`.
