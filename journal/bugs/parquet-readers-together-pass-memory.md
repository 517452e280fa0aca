# Parquet readers passed the memory together

**Found by** a tester (a model), part "files". Script: `parquet-readers-together-pass-memory`.

**Showed.** Sixteen files with large pages were all held at once.

**Cause.** A reader that could not grow its lease at once gave it all up and queued, even to grow by nothing, and its pages stayed.

**Fix.** A reader keeps its lease while it waits. So that two cannot wait for each other, one at a time may run into debt, and nobody
else gets any until that is paid back. A first fix kept only a full lease, which left what the others held uncounted.

**Cost.** On a node that is short of memory, fewer such files are read at once.

**Test.** `TestAFullLeaseIsKeptThoughOthersWait` and `TestReadersThatWaitForMoreStillCountWhatTheyHold`.
