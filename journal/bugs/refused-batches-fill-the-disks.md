# Refused batches fill the disks

**Found by** a tester (a model). Script: `refused-batches-fill-the-disks-until-nothing-can-be-read`.

**Showed.** Batches that got 1021 and were sent again took the disks below the reserve of the logs within seconds. Every read then failed, and DROP TABLE freed nothing.

**Cause.** Only a statement's rows were checked for room, and only on one of the two paths to a log. A batch's rows were logged first, and the refusal came from its ledger.

**Fix.** Both paths call `Store.mayLog`, which asks for room whenever a command carries rows: a statement's, an inline load's, or small files. A bare retirement passes, since it frees room.

**Wrong guess.** That this was all. The job then tried each node for 43 s before it gave the 1021. An inline load needs room only in the logs, so it now fails at once.

**Cost.** While some disk is full, a node asks its peers about theirs before it logs a batch, as it does for a statement.

**Tests.** `TestRefusedBatchesStayOutOfTheLogs`, `TestOnlyCommandsWithRowsNeedTheRoomForRows`.
