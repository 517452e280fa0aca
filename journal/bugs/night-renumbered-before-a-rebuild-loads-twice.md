# A night that was renumbered before a rebuild loaded twice

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A night got new keys, and a query rebuilt its table. The unchanged file then stored its rows again.

**Cause.** The query kept the keys that it read, so the file was compared by keys. But its rows forget the keys that they had first.

**Fix.** A table notes once that a write has given a row another primary key. Copies and restores keep that, and a query of such a table vouches for no key (64ea4c40).
A scan of the source at the first import would tell which files had moved, and need no note. It was not built: it misses a source that is emptied after the query, and reads all of a large one.

**Cost.** The first such write to a table also writes to the catalog. After a rebuild, a deleted night of such a table needs `reload` while rows of the query are left. Standing upserts go on.

**Test.** `TestANightThatWasRenumberedBeforeARebuildIsNotLoadedAgain`, `TestAJobNotesThatItRenumbers`, and against needless refusals `TestOnlyACommittedRenumberingBlocksARebuiltTablesDeletedNight` and `TestOneMendedKeyDoesNotStopARebuiltTablesStandingUpsert`.
