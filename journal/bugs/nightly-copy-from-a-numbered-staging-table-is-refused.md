# A nightly copy from a numbered staging table is refused

**Found by** a tester, a model, in the part review.

**Showed** A staging table with its own AUTO_INCREMENT key, emptied by DELETE, could not be copied on the second night. 0.6.0 took it.

**Cause** Any change of the source counted if the copy made its keys of other columns. Such a copy also left a note that ended the proof of those before it.

**Fix** It passes if the source was emptied, has lost the range of keys that it had, or has only been loaded into. Its note now counts only for files.

**Cost** A source that keeps its rows, and that transactions write, still needs `reload` unless those columns are in a unique key or the copy replaces every row. So does a file that comes through it a second time beside new rows.

**Test** `TestAStandingCopyGoesOnWhileItsSourceKeepsItsKeys`.

**Open** for that source: `TestAStandingCopyByAColumnWithNoKeyGoesOnBesideInserts`. [The design](../is-it-already-loaded.md#a-source-that-changes) has the options.
