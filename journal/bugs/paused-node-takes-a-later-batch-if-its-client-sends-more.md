# A paused node takes a later batch if its client sends more

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A DELETE or TRUNCATE on a paused node removed a later, confirmed batch: in five runs of five if its client sent the next statement ahead, and in two of five if it closed with COM_QUIT.

**Cause.** A statement was dated by its socket's silence, which any later byte ends.

**Fix.** That date counts only if the kernel has had one segment since the last command. Otherwise the statement may have come at any time for which the process stood still, and is refused where that matters.

**Cost.** One system call for each command, and a heartbeat every 50 ms. A stall of under 0.1 s may go unnoticed.

**Test.** `TestADeleteOnAPausedNodeSparesALaterBatchIfItsClientSendsMore`, `TestOnlyARequestThatCameAloneIsDatedExactly`.
