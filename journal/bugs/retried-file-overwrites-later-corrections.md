# A retried file overwrote later corrections

**Found by** a tester (a model), part "features".

**Showed.** A file failed on a short column, a later one corrected one of its rows, and RETRY brought the stale value back.

**Cause.** RETRY put failed files at the end of the line, in the order of their names.

**Fix.** A failed file keeps its place. Under `'replace'` it gets a ticket from when it failed. Where rows cannot show which are later, it is compared with the files that have passed it, and fails if one may have a key of its own.

**Cost.** That comparison reads up to 1,000 files again, and refuses beyond that. The history has one more key for each loaded file.

**Tests.** `TestARetriedFileLeavesLaterCorrectionsAlone`, `TestARetriedFileIsRefusedIfNoRowShowsThatALaterOneHasItsKey`, `TestRetriedFilesKeepTheirOrder`.
