# A paused node takes a later batch if its client sends more

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** A DELETE or TRUNCATE on a paused node removed a later, confirmed batch: in five runs of five if its client sent the next statement ahead, and in two of five if it closed with COM_QUIT.

**Cause** (read). `knownIfLate` dates a statement by its socket's silence, which any later byte ends. The virtual network hid this, since it counted only bytes that had been read.

**Fix.** None yet. 0.8.0 has the bug too.

**Test.** `TestADeleteOnAPausedNodeSparesALaterBatchIfItsClientSendsMore`, expected to fail.
