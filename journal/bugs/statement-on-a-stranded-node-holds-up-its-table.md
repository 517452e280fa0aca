# A statement on a stranded node held up its table

**Found by** a tester (a model), on real processes.

**Showed.** A node lost its links to most peers, and kept those to the metas. Its waiting DELETE or its batch then held a correction, a `replace_where` and an index build on healthy nodes for 60 to 84 s. A slow link did the same.

**Cause.** A statement's place lasts as long as its node's lease, and a removal waits for a batch as long as its node answers. Only jobs left such a node.

**Fix.** While others wait for it, the node probes its peers. Once most have been silent for 10 s, it gives up its writes' places and denies its batches. A DELETE or UPDATE also gives its place up after 10 s on a node that counts as slow. The catalog already refuses a statement that has lost its place.
A limit on how long a place may be held would also refuse a long write on a healthy node.

**Cost.** Those statements get 1297 or 1213, with nothing changed. Each node looks at its copy of the queue once a second.

**Tests.** `TestAWaitingDeleteOnAStrandedNodeDoesNotHoldUpItsTable`, `TestABatchOnAStrandedNodeDoesNotHoldUpARemoval`.
