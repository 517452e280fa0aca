# An undone file that a query put back loaded twice

**Found by** a tester, which was a model, on real processes.

**Showed.** An import was undone, `INSERT … SELECT … AS OF` put its rows back, and the file loaded again beside them. So it did after a spare table or a restored backup gave them back.

**Cause.** The rows of queries never counted as an undone file's.

**Fix.** A table notes which of its own earlier snapshots queries have given it rows of. A load that one of those had, and that was undone before the query, counts as incomplete (64ea4c40). Counting all queries would have refused each undone file after any of them.

**Cost.** The snapshots are kept as one span, so a file that was undone between two such queries needs `reload` too. The next backup lists all files again.

**Test.** `TestAnUndoneFileThatAQueryPutBackIsNotLoadedAgain`, and against needless refusals `TestAQueryOfAnotherPastLeavesAnUndoneFileFree`.
