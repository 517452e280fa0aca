# A late give-up outlasted a replacement that had lost its vote

**Found by** CI, on a crowded machine.

**Showed** as one meta of five that went on counting a replaced meta as given up, so that it would not have waited for that disk.

**Cause.** A meta withdrew a give-up only on seeing the name among the voters. This one was paused while the replacement joined, stopped and lost its vote.

**Fix.** When it passes the give-up on, the others say whether the name is another member's now. If all do, it withdraws it.

**Test.** `TestAGiveUpThatIsPassedOnLateSparesAReplacementThatHasLostItsVote`.
