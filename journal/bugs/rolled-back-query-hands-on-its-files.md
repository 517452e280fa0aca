# A query that was rolled back handed on its files

**Found by** a tester, which was a model, on real processes.

**Showed.** A query into a new table was rolled back, and the table took the name of its source. `skip_loaded` then refused that one's files.

**Cause.** The note of donors is in the catalog, and was written before the first row. Nothing took it back.

**Fix.** The transaction keeps its notes, and its commit writes them once its keys are locked (64ea4c40).

**Cost.** A commit with a new note holds its locks for one more write to the catalog. A statement that runs as a job, or is undone within a transaction that commits, still leaves its note.

**Test.** `TestAQueryThatWasRolledBackHandsOnNoFile`.
