# A slow coordinator made its job late

**Found by** a tester (a model), and by fault seed 33. Script: `slow-coordinator-makes-job-late`. Known bugs 26, 27, 46, 47 and 60.

**Showed.** A starved coordinator took 38 s for a job of 4. Seed 33 passed 30 s in 3 of 8 runs, and one of those was aborted as stalled.

**Cause.** Every remedy needed the slow node's own word, over its own link, and a starved node had none. Since `ea49d82` the meta also rewrote a standing job's
progress record every 2 s, which undid any slower handover. Two guesses were wrong: that the handover waited for the running step, and that its revision was compacted.

**Fix.** The stall has a key of its own, and [the elected meta finds slow nodes](../slow-nodes.md). A node whose news of the catalog is late measures its link without waiting to hear of a job.

**Cost.** Polls are a seventh more frequent. A wrong verdict costs a job a takeover, three times at most, or one node's outputs, twice for each coordinator.

**Test.** `TestCountingAStallUndoesNoWriteOfASlowNode`, `TestStarvedCoordinatorLosesItsJob`, `TestBuildsDoNotWaitForAStarvedWorkersOutput`, and seed 33.
