# An UNDO doubled a night of a rebuilt table

**Found by** a tester, which was a model, on real processes.

**Showed.** A query rebuilt a table with no key. A night was replaced and then loaded again, and the UNDO of the replacement stored it twice.

**Cause.** An undo did not look up the files that its table had inherited.

**Fix.** It does if it brings back rows of queries. A load of such a file since the undone job stands in its way.

**Cost.** Nothing says which inherited file those rows are from. So with no key, the undo needs `reload` if any of them has since been loaded again.

**Test.** `TestAnUndoDoesNotDoubleAFileOfARebuiltTable`.
