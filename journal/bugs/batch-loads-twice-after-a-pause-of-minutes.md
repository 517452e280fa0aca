# A batch loaded twice after a pause of minutes

**Found by** testers (models), once for the gateway and once for the loader.

**Showed.** A gateway that was paused for six minutes loaded its batches again, though they had been published. A loader that was paused as long published batches that had been withdrawn and loaded elsewhere, and so brought deleted rows back.

**Cause.** A batch's token outlives one write, and its receipt lasts five minutes. `Withdraw` took a missing receipt for "not published", and the tick for "not withdrawn". The horizon guarded only the tries of one write.

**Fix.** The token comes with a revision from before it was made, and `receipts.Recall` holds that against the horizon. Below it no tick publishes the batch, and a withdrawal reports an unknown outcome.

Of the other tokens that outlive a write, a schema change's and a request's are held against the horizon too. A job that fails no longer asks an old receipt whether to return its place: the write that accepts it does. The rest only stop a write that is still on its way, which the meta refuses once its snapshot is below the horizon.

**Cost.** The client of a node that was paused for over five minutes gets 1180, whatever became of its batch. One more field in the call to a loader.

**Test.** `TestABatchLoadsOnceHoweverLongItsGatewayStandsStill` in test/virtual. `TestAWithdrawalCannotTellOnceTheReceiptHasExpired` and `TestATickCannotPublishAMemberThatItHasLost` in internal/cluster/catalog/fence.
