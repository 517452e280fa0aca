# The program outgrew its share of the memory

**Found by** [the tests' margins](../margins.md), in their first run beside load.

**Showed.** `TestManyFilesStayWithinMemory` passed its 200 MiB in 4 runs of 9, and `TestTheMostBadRowsStayWithinTheMemory` its 256 in 5 of 13. Once before, `TestSelectOfLongRowsStaysWithinMemory` had.

**Cause.** The budget leaves 64 MiB for the binary's own pages, and nothing held them to that. They were 55 MiB before a node had done anything, and 80 after an import.
That took all the slack which a collector needs when it is short of cores. With 100,000 bad rows, a worker also kept its list beside the coordinator's.

**Fix.** After each collection, a node of under 1 GiB unmaps its code and constants if over 48 MiB of them are resident. Those that it needs come back from the page cache.
A worker keeps only the first 1,001 bad rows of a task that has ended.

**Options.** A larger share for the program would shrink those from which the manual's limits follow. A lower limit for Go alone would leave the smallest node 110 MiB, for a live heap that reaches 100.

**Wrong guess.** That each test had a cause of its own in the heap. The profiles showed little. `RssFile`, in the same samples, showed this.

**Cost.** Page faults after each unmapping, on small nodes only. The pages stay in the page cache, where the kernel can now reclaim them first. A binary that is built to be moved (PIE) keeps its pages.
A coordinator that takes over runs a task again if it needs more than 1,001 of its bad rows.

**Tests.** `TestTheProgramsPagesGoAgainAfterEachCollection`, `TestACoordinatorThatTakesOverHasALongListMadeAgain`, and the unchanged tests of memory.
