# An import whose write is late is refused for a TRUNCATE

**Found by** the model test, and by a model that ran the test of joint loads on a crowded machine.

**Showed.** With no fault, an import got 1213 for "a later TRUNCATE, DROP or RENAME". Its write had lost the race for a job's id and backed off. Beside a RENAME, joint imports failed so in 3 runs of 5.

**Cause.** From 50 ms on, every import entered the queue's past, where a batch that such a statement has passed is refused. A joint import and an upload were not announced meanwhile either, so a removal could pass them too.

**Fix.** An import that had its timestamp within 0.25 s takes the next place instead, as it did before `02ed544a`. It had not returned, so the TRUNCATE owed it nothing. It is still refused if a removal has come too, or if it overwrites rows and the table has had another import. Joint imports and uploads are announced until they have their tickets.

**Cost.** Its rows stay, although the TRUNCATE was sent [up to a second](paused-import-outlives-a-later-truncate.md) later.

**Test.** `TestAnImportThatIsALittleLateFollowsATruncateThatHasPassedIt`, `TestACorrectionThatATruncateHasPassedSparesALaterBatch`, `TestAReplacementWaitsForAJointImportWhoseWriteIsLate`.
